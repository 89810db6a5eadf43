# SEARCH-17: a search with a small result failed after a split

A model tester found it in 95fe88a6. `offset=19990, limit=10` over notes of 4 kB gave `LIMIT_EXCEEDED` once the namespace spanned two shards.

**Cause.** Each shard returned all its candidates with their text, attributes and metadata. The second attempt omitted only their data.

**Fix.** The second attempt sets `ShardSearch.keys_only`. The node then reads the final hits at the versions that were scored. An old node ignores the field, and returns more than is needed.

**Test.** `test_size_limit_of_a_split_namespace_counts_only_the_hits`.

**Cost.** None for a search whose candidates fit. Otherwise an overwrite of a hit makes the client search again.
