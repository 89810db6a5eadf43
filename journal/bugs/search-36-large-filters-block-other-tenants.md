# SEARCH-36: searches with a long `$in` list made the calls of other tenants time out

**Found by** a model tester in 3da70ed5, with 200 callers whose filter listed 40,000 IDs.

**Cause.** Each attempt compiled its filter on a request worker, outside any share, and before the checks of the leadership and of the admission. The node that merges
a search across shards compiled it again.

**Fix.** A query with over 4 KiB of filter and text is compiled by the leader in a step of `search_steps`, after `call_memory` has admitted 16 bytes for each byte
of the filter. Until then, and for merging, `Query::compile_ranking` gives the depth without the filter, the terms and the vector.

**Test.** `large_filter_is_compiled_in_a_step`.

**Cost.** Such a search takes one more step, and the error of a large invalid filter comes only after its admission. A text search across shards releases all its
reservations while it waits for the next shard, so its compiled filter is not charged during that wait.
