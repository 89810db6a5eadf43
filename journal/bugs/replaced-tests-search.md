# Tests that the search in the cluster has changed

These tests depended on the vector index of the LangGraph store, which was deleted. No independent review has checked the changes yet.

| Test | Change |
|---|---|
| `check_rows` in `test_langgraph_vector_index.py` | It counts the stored embeddings instead of the rows of the index, and requires that no old index remains. |
| `test_search_reads_a_quarter_of_the_vectors` | It is `test_search_reads_no_vector`. |
| `test_concurrent_writers_build_and_update_the_index` | It is `test_concurrent_upgrades_overwrite_no_put`: the same writers run beside two upgrades of format 2. |
| `test_batch_with_too_many_index_pages_ignores_other_writes` | It no longer sets the length of pages. |
| `test_explicit_build_keeps_the_age` | It starts from items of format 2, and also checks their times and their digest. |
| `test_other_dimension_count_is_an_error` | It expects the message of the cluster. |
| `call_after_reads` in `test_langgraph_searches.py` | It interposes after each search call instead of each read. With 1 or 2 concurrent batches, a page has two hits. With 1,000, one page suffices: a search of several pages raises `ConflictError` if 100 attempts meet a commit. |
| The damaged manifest in `cluster/transfer.rs` | The unknown version is 4 instead of 3. |
