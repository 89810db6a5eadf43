# SEARCH-19: a search counted once for each shard against the request quota

Two model testers found it in 95fe88a6. With a quota below the number of shards, every search of the namespace failed.

**Cause.** The node metered its own calls to the shards, and its reads of the hits, like those of a client.

**Fix.** Only the outer call is counted.

**Test.** `search_of_a_split_namespace_counts_once_and_reveals_no_shard_boundary`.

**Cost.** None.

An HTTP `GET` with a suffix range reads twice, and also counted twice. Its second read is now exempt: `test_suffix_range_counts_once_against_the_request_quota`.
