# SEARCH-27 and SEARCH-28: a search across shards read over 4 MiB of hits one at a time

- **Found by:** A model tester. Both are regressions of the second fix of SEARCH-23.
- **Symptom:** The search timed out if the hits were archived, and failed while they were overwritten.
- **Cause:** Above 4 MiB, the merge fell back to ranking the keys and then reading each group in sequence.
- **Fix:** One pass serves up to 64 MiB, as in 95fe88a6. Hits above 4 MiB are charged to `search_merge_memory`, which no other call needs. The fallback
  charges the same resource, so it no longer keeps `call_memory` while a hit waits for the archive.
- **Tests:** `large_hits_are_read_singly_only_while_their_memory_is_full`; `search/large_split_search_reads_cold_hits_serially`, `search/large_split_search_fails_beside_writers`.
- **Cost:** Up to 384 MiB more on a node. The fallback remains for candidates above 64 MiB, and while that resource is full.
