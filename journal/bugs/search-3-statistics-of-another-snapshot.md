# SEARCH-3: a search of a split namespace took its text statistics from other snapshots

The first round collected the BM25 statistics of all shards, and the second took new snapshots and ranked them. A commit between the rounds gave scores, and so an order, that no
version of the groups has: 124 of 19,360 searches under load, and 260 of 457 beside one writer that toggles a text. The history checker searches only single groups.

| Option | Result |
|---|---|
| Repeat until both rounds have the same statistics | Rejected on paper: each commit changes them, so a busy namespace would starve its searches. |
| Rescore the hits with the statistics of the second round | Rejected on paper: the shards have selected the hits by the old weights, and ties defeat a bound on the omitted ones. |
| Keep the snapshots under a token between the rounds | Rejected on paper: new state with an expiry, for which erasure would wait after a lost caller. |
| **Each shard keeps its snapshot and calls the next one** | The statistics accumulate on the way there, and each shard ranks with the totals on the way back. It has half of the calls and no retry. |

A waiting shard returns its memory reservation, because the next shard may be on the same node. A search now holds one snapshot of each shard until it ends.

The first version passed the deadline on, which each forwarding shortens by a tenth; with 25 shards, later ones rejected the search. Nested calls now have none, and end with their caller.

The candidates of all shards then shared one message, so a hybrid search for 3 of 120 objects of 700 kB exceeded its 64 MiB. Such a search is now repeated without data, and reads its hits
afterwards. If one has another version by then, the client searches again.

**The price.** The timeout of a forwarded call, 10 s, now covers all later shards instead of one. With 81 shards on five nodes of a loaded machine, a development build served 100 concurrent searches
in 17 s, but none of 400 in 30 s. A release build of the two rounds took 8 and 16 s.

**Test.** `test_text_scores_of_a_split_namespace_belong_to_the_snapshots_of_its_hits`.
