# Stopping and restarting a zone

**Problem.** A rolling restart took one step for each node, and nothing told an operator which nodes may stop together.

| Decision | Reason |
|---|---|
| `can-stop` decides in the command line, from `ClusterStatus`. | Its first use is the upgrade from a release whose nodes have no such call. |
| While a shard awaits a repair, every named node counts as a holder. | Former members keep copies until then, and the status does not list them. Listing them would scan the file table of each shard. |
| `node restart` runs a command of the operator, and passes the node in environment variables. | The cluster cannot replace its own executable. A substitution into the command would make names shell code. |
| A changed boot ID shows a restart. | The command may return before its node has stopped, while the cluster is still healthy. |
| A stopping leader avoids the nodes of a planned stop as successors. | Otherwise one of its four candidates stops at the same moment. This was not measured alone. |

`can-stop` reserves nothing, so two concurrent procedures can both get a yes.

## Month-old reads

15 processes in three zones ran on 14 cores and a tmpfs, with the test profile and no DRAM tier. A Python client read 80 warm files of 64 KiB a second, each only once, and made a small commit after each.
Every zone stayed down for 8 s. Each row is one run. No call failed, and every value was right.

| Warm copies | Whole restart | Reads | p50 | p99 | Maximum | Over 50 ms | p99 before |
|---|---|---|---|---|---|---|---|
| 1 | 29.1 s | 2,331 | 23.5 ms | 217 ms | 326 ms | 37.6% | 19.5 ms |
| 2 | 26.7 s | 2,140 | 5.5 ms | 20.7 ms | 43.7 ms | 0 | 20.6 ms |

`tiermem-bench` has no such case yet, and 300 nodes were not measured.
