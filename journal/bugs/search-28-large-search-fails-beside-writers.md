# SEARCH-28: a search across shards with over 4 MiB of hits failed beside writers

- **Found by:** A model tester. It is a regression of the second fix of SEARCH-23, and shares its cause with [SEARCH-27](search-27-serial-reads-of-hits.md).
- **Cause:** Above 4 MiB, the merge ranked only the keys, and read the hits afterwards. A hit that was overwritten in between failed the attempt.
- **Fix:** Up to 64 MiB, each shard returns its hits with their data from one snapshot. They are charged to `search_merge_memory`.
- **Test:** `large_hits_are_read_singly_only_while_their_memory_is_full`; `search/large_split_search_fails_beside_writers`.
- **Cost:** Up to 384 MiB more on a node. The two passes remain for candidates above 64 MiB, and while that resource is full.
