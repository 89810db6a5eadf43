# SEARCH-48 to SEARCH-50: large integers, hybrid pages and Korean

## SEARCH-48: a filter on an integer beyond 64 bits matched its neighbors

- **Cause:** The JSON parser converted such an integer to a float, in attributes and in filters.
- **Fix:** Pages of format 5 keep the literal beside the nearest float, which decides almost every comparison. A page of format 4 still serves each filter whose numbers are below 2^63 in magnitude or fit into 64 bits unsigned. Any other
  filter builds the page again in DRAM, and from cluster version 8 on replaces the stored one. An upgrade therefore rebuilds nothing that no such filter reads.
- **Rejected:** Refusing such filters would refuse `1e20` from JavaScript, which prints it as an integer. The feature `arbitrary_precision` of `serde_json` would change every crate of the workspace.
- **Tests:** `numbers_of_any_size_are_compared_exactly`, `page_with_rounded_integers_serves_no_large_filter_and_is_replaced_at_version_8`.

## SEARCH-49: the pages of a hybrid search repeated and skipped hits

- **Cause:** Both rankings were fused to the depth `offset + limit`, so each page was a slice of another order.
- **Fix:** Only the ranks up to 100 are added. Other objects follow by their better rank. The first N hits then depend only on the first max(N, 100) of each ranking. Searches up to a depth of 100 are unchanged.
- **Rejected:** Fusing the complete rankings needs the exact score of every vector.
- **Test:** `pages_of_a_hybrid_search_follow_one_order`.

## SEARCH-50: a Korean noun with a particle was not found

- **Cause:** Korean attaches particles without a space, so they are part of the stored term.
- **Fix:** The terms of a page are sorted, so a query word finds its forms by their prefix (`korean.rs`). They count as one term. This needs no new pages, and keeps the positions in the statistics that shards exchange.
- **Rejected:** Bigrams, as for kana. They would also find the end of a compound, but would outdate every stored page, as in SEARCH-29, and differ between releases, as in SEARCH-24.
- **Cost:** A second binary search for each word and page that has a term with that prefix.
- **Tests:** `text_search_finds_exactly_the_words_of_a_text`, `forms_of_one_word_count_as_one_term`. The list of particles is model-written, and no speaker or corpus has checked it.
