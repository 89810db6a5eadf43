# QUORUM-84: nodes count as slow when their shared link is congested

Open; no code was changed. The script of TIME-20 found it in a [full run](../design/regression-run.md). It restarts the followers during an
upload of 96 MiB, and then limits the loopback interface to 100 Mbit/s. The leader scored round trips of 14.1 ms against 0.8 ms on its
peers, and passed its shard on. A stream of over 64 MiB cannot be repeated, so the commit ended with an unknown outcome.

The manual says that no node counts as slow if half of the nodes are as slow. In one run of c8bf7d13, four of five nodes did at once.

| Build | Workload, on saturated CPUs | Clusters with a slow node within 7 s |
|---|---|---|
| 89b6aecd | The restarts and the limit | 5 of 8, each within 2.5 s of the limit; the leader in 2 |
| 89b6aecd | The restarts without the limit | 0 of 13 |
| 89b6aecd | The limit during commits of 4 MB, without restarts | 0 of 3 |
| f5579644 | The restarts and the limit | 0 of 15 |

`consensus/shared_slow_link_marks_nodes_slow` tries up to five clusters. It showed the bug in 3 of 3 runs of 89b6aecd, 1 of 1 of c8bf7d13
and 2 of 2 of ec69b736, so the bug is newer than the release f5579644.

**Suspected cause, not confirmed.** A score is the fourth highest of ten windows. The restarts leave the nodes with different histories,
so their scores rise in different windows, and a node that is ahead confirms its slowness before the reports of its peers follow.
2c6c1d68 and bfa306a4 made the detection faster after f5579644. The commits were not bisected.

The scripts of API-7 and API-11 have the same workload at 150 Mbit/s, so this bug could fail them too. They keep the default margin.
