# Zone outages and the limits of a repair

## Problem

With 30 to 45 local nodes in three zones, the loss of a zone cost no answer, but its repair did: see [ZONE-1](../bugs/zone-1-repair-fills-survivors.md)
and [ZONE-2](../bugs/zone-2-healthy-with-zone-majority.md). With 1,024 shards it also started 1,585 moves at once.

## Design

A zone holds a third of the bytes, so at 63% use three copies would need 95% of the other nodes. But only the payloads with two copies in that
zone are in danger, which is a fifth of them, and a second copy of those adds 6 points.

| Question | Options | Choice |
|---|---|---|
| Who replaces replicas | Applying the command; the control leader | The leader. A limit needs the progress of the moves and the free space, which are not in the log. The old rule stays for entries before version 6. |
| Voters of a failed zone | Replace all; replace none; replace one of two | One of two. Every shard then has four working voters, and still at most two in each zone, so it survives one more node during the outage and any zone right after it. |
| Third copies of a failed zone | At once, as far as space allows; after a timeout | After 30 times `failure_timeout`. Each copy that is made must later be moved back. |
| When single copies are repaired | With the other copies; in their own task | Their own task, after a sixth of the timeout. It needs no new member, and would otherwise wait behind the rebuild of warm copies. |
| Who enforces the space limit | The control leader; the shard leader; the recipient | The last two. The shard leader avoids useless attempts, but many leaders write to one node at once. A voter needs no payload space, so the control leader only prefers nodes that have some. |
| The space limit | 70%; 90% | 90%. Eviction keeps a tier between 70% and 80%, so a lower limit would never repair a single node there. A single copy may still use the reserve, because a refused commit is better than a lost one. |
| A returned node | The balancer refills it; its open moves are reversed | Reversed. The balancer would choose other shards, whose copies the node lacks. |
| Its preferred leaderships | Reassign them; keep them | Keep them while it is awaited, because the warm copies follow the preferred leader. |
| A majority in one zone | Always a problem; always a warning | A problem exactly if the balancer has a move that ends it. With very unequal zones it has none, and a rolling restart would wait for ever. |

A shard whose repair lacks space no longer counts toward the limits, and the balancer may move it. Otherwise new nodes could not end the shortage.

The space limit made a scenario of a full tier fail. A compaction also added the missing third copies of its payloads, from the reserve, and each retry of
the waiting repair fenced a compaction for 15 s. A compaction now replaces only its own copies, and is queued again if it is preempted.

With 45 nodes and 1,024 shards, the first version never reversed its moves. Shards without a copy on the former member were converged, but counted as
running, and used up the limit of the cluster. The scenarios had too few shards to reach it; the model of the balancer now has such shards.

Only the chosen options were built; the others were rejected by the reasoning in the table.

## Measurements

Thirty local nodes on 14 cores and a tmpfs served 300 turns/s on 22,000 groups, with 512 MiB of NVMe each and no durable archive. One zone was down for 95 s.
One run each, on a machine whose other cores were busy:

| | f5579644 | With this design |
|---|---|---|
| Failed turns | 25,504 | 0 |
| Longest gap of a group | 87 s, until the end of the run | 0.72 s |
| Copied | 3,077 MB | 876 MB |
| Single copies | At least 60 s | 12.2 s |
| Groups with a majority in one zone | 61 of 61 | 0 |
| Healthy after the return | Not within 55 s | 2.2 s |
| Recall p99 before; from the failure until the recovery or the end | 6.8; 67.6 ms | 4.4; 17.4 ms |

With 45 nodes, 1,024 shards, 500 turns/s and a `failure_timeout` of 20 s, the 684 moves took about 22 s, no turn failed, and the longest gap was 2.5 s, at the restart of the zone.
Recall p99 went from 86 to 655 ms, so both targets are missed. That run had the stalled reversal above, and was not repeated after its fix.

### Month-old reads

Nine nodes had 1.2 GB of warm files and an archive of 100 MB/s. Ten users a second each read four files, one second apart. One run each:

| Reads over 50 ms | f5579644 | Recent groups and active namespaces first | The same with two warm copies |
|---|---|---|---|
| The first of a session, of 180 | 46 | 32 | 1 |
| The later ones, of 540 | 103 | 64 | 0 |

**The rebuild of active namespaces showed no gain of its own in the first 6 s:** 57 later reads were slow, against 58. Its GETs probably wait behind those of the scan,
which has the same priority and, with shards this small, has already claimed all groups. All files had one age, so the order by recency is not measured.
