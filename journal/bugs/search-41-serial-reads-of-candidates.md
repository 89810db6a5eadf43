# SEARCH-41: the second pass of a vector search read the archive 1 MiB at a time

- **Found by:** A model tester ([report](tester-9-limit-fixes.md)). A search of 5,000 archived values of 30 kB timed out. It is a regression of the fix of SEARCH-33.
- **Cause:** The window keeps its buffer during the second pass, so each batch of candidates had to fit into the minimum buffer. Each took a round trip to the archive.
- **Fix:** Batches of 16 MiB, in an [optional buffer](search-44-optional-buffer-of-second-pass.md). Growing the buffer for each batch was rejected: that never waits, so many searches would exceed
  the memory limit again.
- **Test:** `second_pass_fetches_archived_candidates_in_large_batches` (21 reads before, 7 now); `search/second_pass_times_out_archived_search`.
