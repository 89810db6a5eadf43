# The scenario of a slow link and its seeds

`node_with_a_slow_link_is_evicted_and_returns` failed at 13 of 21 values of `TIERMEM_SEED_OFFSET` with "a leader has changed after
the eviction". A trace of leaders and terms at intervals of 50 ms showed two causes.

| Offsets | Cause | Action |
|---|---|---|
| 9 | The test summed the terms of all replicas. The slow node learned of an election up to a second late, so the sum rose without a change of leader. | The test was wrong. It now sums the highest term of each shard, which still rises with every election. |
| 4 | The node is slow from 3.05 s, and its forced transfers end at about 4.3 s. They ignore the load, so the successor may pass a shard on. At offset 1, the only one traced, that ended at 5.1 s; the test allows 5.0 s. | None. The manual says "about five seconds", and the limit of the test stays. |
