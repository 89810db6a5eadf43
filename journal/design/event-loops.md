# Several event loops on a node

## Problem

One task ran Raft and apply for all shards of a node. At 33 us a turn, that caps five nodes near 30,000 turns/s, whatever their cores.

Most work concerns one replica, but some concerns several, and relies on being atomic: a split, the installation of a snapshot that
gives up keys, a removal, the deletion of shared layers, leader transfers, and the summary for `declare-lost`.

## Options

| Option | Verdict |
|---|---|
| The loops exchange messages for that work. | Each invariant of `lifecycle/successors.rs` would become a protocol. Not built. |
| A child stays on the loop of its parent. | A cluster that has grown by splits would use few loops. Not built. |
| **Each loop has its replicas behind a mutex, and the rare work locks all.** | Kept. The code of splits and snapshots is unchanged. |

The replica `id` belongs to loop `id % count` for a whole boot. An output that needs other replicas is suspended, and whoever next locks
all sets completes it first. A set is poisoned during each change, so that no loop continues after the failure of another.
All loops tick at the same times, and the node is idle only if all are.

The simulation gives each boot one to four loops. A real node has one for every three worker threads.

## Measurements

`turn --groups 1500 --duration 4` on a tmpfs, five nodes on an idle 32-vCPU EPYC VM; three runs for each cell, in turns/s.

| Loops | 8 cores, two workers | 20 cores, four workers | Commit p50 on 20 cores, ms |
|---|---|---|---|
| 1 | 16,483; 19,019; 19,909 | 21,411; 22,988; 23,474 | 22, 21, 20 |
| 2 | 17,412; 19,291; 17,693 | 20,392; 24,328; 23,134 | 14, 17, 19 |
| 4 | | 18,939; 26,701; 22,609 | 12, 23, 13 |

**The loops do not raise the peak yet.** 20 cores serve 1.2 times what 8 do, and the target is 2. The servers use 15 to 18 of the 20
vCPUs, so no single task is the limit: a turn costs 650 to 840 us instead of 380 to 470. I expected the loop to bind first, and was wrong.
The cause was not isolated. Batches are smaller (4 to 5 context switches a turn instead of under 2), because one client keeps at most 256 calls in
flight for a node, and the run had 1,024 in all. All loops also share the write lock of the index, and the vCPUs may be hyperthreads.

At 300 turns/s, four loops cost 3.6% more CPU time than one in both of two runs, probably because each loop sends its own heartbeats.

## A scenario at its limit

With this change, `node_with_packet_loss_is_evicted_and_returns` failed at its own seed: each leadership moved once, but later than the 5 s that it allows.
It had [failed in that way](test-changes.md#scenarios-that-depend-on-their-seed) at 6 of 48 seed offsets before. A node now also starts its dense probes when an
append is overdue. With that, 12 of 12 offsets passed, which is no significant difference, and the own seed still failed.

Dense probes dilute a stall: one of 200 ms among 17 samples gives a mean of 15 ms, against a limit of 14.6 ms. A score that counts stalls would decide sooner.
