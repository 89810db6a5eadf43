# SEARCH-23: a search across shards kept the hits of every shard

- **Found by:** A model tester of the fixes to search.
- **Symptom:** 64 vector searches over 12 shards of 1 MB values took a node past 3 GiB.
- **Cause:** The merge kept each response, with its data, until the last shard had answered, and reserved nothing.
- **Fix:** It keeps only the best hits after each shard, and charges them to `call_memory`. Beyond the size of a response, it starts again with keys only.
- **Tests:** `only_the_best_hits_are_kept_between_shards`; `search/split_namespace_searches_exhaust_memory`.
- **Cost:** Such a search is refused with `UNAVAILABLE` while that memory is full.
