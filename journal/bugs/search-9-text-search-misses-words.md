# SEARCH-9: text search missed words, and matched wrong ones

A model tester found it in 95fe88a6. "acme" did not find "Acme™", nor did words with direction marks, Turkish case or Arabic vowel marks match. Thai "dog" found "cat".

**Cause.** The tokenizer decomposed before it split, knew only ASCII punctuation and one block of accents, and took each letter of a script without spaces as a word.

**Fix.** `tokens.rs` splits at all punctuation and symbols before and after the decomposition, and drops default-ignorable characters and optional marks. Scripts without spaces are indexed by letters and bigrams,
and searched by bigrams. Pages have format 4. Every build ignores a page of another format and builds one in DRAM, so the answers are right at once and after a rollback. At cluster version 7, a search
that loads an old page drops it, and the page writer stores a new one.

**Test.** `text_search_finds_exactly_the_words_of_a_text` and `page_of_an_earlier_format_is_replaced_only_after_the_upgrade_is_finalized`.

**Cost.** At cluster version 6 no page is stored or usable, so the first search of a group reads all its documents. So does the first one after `upgrade finalize`. While the nodes run both releases, a search across shards
is `UNAVAILABLE` if they split its text into different numbers of terms, and an old node still answers by its own tokens.

**Not chosen.** A dictionary segments by context, so a query can miss its own word. Bigrams never miss, but a text that shares one bigram with the query is a hit with a low score.
