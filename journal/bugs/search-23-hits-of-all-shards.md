# SEARCH-23: a search across shards kept the hits of every shard

- **Found by:** A model tester of the fixes to search.
- **Symptom:** 64 vector searches over 12 shards of 1 MB values took a node past 3 GiB.
- **Cause:** The merge kept each response, with its data, until the last shard had answered, and reserved nothing.
- **Fix:** It keeps only the best hits after each shard. If those exceed 64 MiB, it starts again with keys only (see SEARCH-27). The first attempt charged them to `call_memory` instead. A model tester found that searches which waited for the archive then blocked the large calls of their tenant (`search/cold_split_searches_block_local_calls`).
- **Tests:** `only_the_best_hits_are_kept_between_shards`; `search/split_namespace_searches_exhaust_memory`.
- **Cost:** A search with larger hits runs twice, and is repeated if a hit changes before it is read. The 4 MiB are not charged.
