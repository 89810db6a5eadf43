# SEARCH-44 and SEARCH-45: the first fix of SEARCH-41 refused concurrent searches, and missed warm groups

- **Found by:** A model tester ([report](tester-10-server-fixes.md)). Of 64 concurrent searches of an archived group, 4 timed out. One search of a warm group timed out while its holder was stopped.
- **Cause:** The second pass required 16 MiB more with each window. That growth cannot wait, so it failed at the hard limit, and the search started again. Only groups with cold data got the large batches.
- **Fix:** The buffer is optional. For each drain of the candidates of a cold or warm group, the search takes it from `stream_buffers` if that has room, and otherwise uses batches of 1 MiB. Nothing waits for that
  resource. Taking it from `archive_search_memory` was rejected, because a search could then wait for a resource of which it holds a part.
- **Tests:** `second_pass_runs_without_memory_for_large_batches`, and `second_pass_fetches_warm_candidates_in_large_batches`, which only counts the buffers. The scripts are
  `search/second_pass_buffer_refuses_concurrent_searches` and `search/second_pass_times_out_without_warm_holder`.
- **Cost:** Such searches share 128 MiB with the read-ahead of streams. About eight get large batches at a time, and a further one with very many large candidates can still time out.
