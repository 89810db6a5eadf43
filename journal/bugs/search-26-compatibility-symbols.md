# SEARCH-26: the tokenizer dropped Kangxi radicals and squared words

- **Found by:** A model tester of the fixes to search.
- **Symptom:** "⼤⼭" did not find itself, and "kg" did not find "5 ㎏". A regression of SEARCH-9.
- **Cause:** Symbols became spaces before their decomposition.
- **Fix:** A symbol gets a space on each side, and is removed only if its decomposition is still a symbol.
- **Tests:** `tokens_ignore_case_accents_and_punctuation`, which again checks each word in order, and the frequencies; `search/text_search_drops_compatibility_symbols`.
- **Cost:** None.
