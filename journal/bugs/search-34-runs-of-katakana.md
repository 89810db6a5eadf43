# SEARCH-34: text search missed the words within a run of katakana

- **Found by:** A model tester. It is a rest of SEARCH-9, and in 95fe88a6 too.
- **Cause:** The tokenizer relied on UAX 29 to separate the letters of scripts without spaces. That standard keeps runs of katakana, Bopomofo, Yi and Javanese together, and joins "々" with Latin letters.
- **Fix:** The tokenizer itself splits each word around the letters of those scripts, of Balinese and Buginese, and of Chinese. Page format 4 is not released, so it keeps its number.
- **Test:** `word_within_a_run_of_a_script_without_spaces_is_found`; `search/text_search_misses_katakana_words`.
- **Cost:** Such texts have more terms, and a query also finds texts that share only a pair of letters with it, at a lower score. SEARCH-24 now includes these scripts.
