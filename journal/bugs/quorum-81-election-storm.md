# QUORUM-81: a zone loss with saturated CPUs caused constant elections

The test is `nodes_that_lack_cpu_time_replace_only_failed_leaders`. `control-plane --nodes 60 --shards 2000 --server-cpus 3` reproduces the collapse of 300 nodes
on 14 cores: each node has 167 replicas and 5% of a core.

**Cause.** A zone loss gives each group work: an election, a core, and later a rejoin. That saturates the CPUs. A tick then runs 50 to 150 ms late, and a heartbeat and its
response wait in several such queues. A late response keeps a group awake, at twenty times the cost, and after 350 ms a running leader is deposed. Each new leader adds work.

**Rule.** A node multiplies its Raft timeouts and retry intervals by a factor that follows the lag of its own ticks. Two smaller changes remove work that grew with the delay:

- A recovering member asked for its rejoin ten times a second, and the leader appended an entry for each request. It now has one pending entry for each member.
- A lagging substitute does not pass on shards without requests.

One run each, without LTO, with counters in the event loop. The figures are means for one node.

| Variant | Replicas without a leader, from 4 s after the return | Transfers for the balance, of all nodes | Healthy after the return |
|---|---|---|---|
| Before | Already in the outage, 14 to 41 and rising | 998 | Not within 98 s |
| The factor is the lag over 15 ms | At most 4 | 276 | Not within 40 s; most groups were idle after 25 s, and one node counted as slow |
| That, and the two smaller changes (chosen) | At most 6 | 38 | 24 s |
| The same with the lag over 7 ms | At most 6 | | Not within 35 s; idle after 28 s. The factor was 3 to 5 without any fault. |
| The same, and the heartbeat interval grows too | At most 15 | | Not within 35 s; idle after 30 s |

A quarter of the heartbeats gained nothing, which I had not expected. With stable leaders, the profile of a return is flat: page faults of the restarted processes, index reads and the
tasks of new leaders. The two smaller changes were not measured separately.

**Limit.** The factor follows the local lag only. A node with spare CPU time still deposes an overloaded leader, which is intended.

## With 300 nodes

On 14 cores, no turn failed, and the terms stopped rising 24 s after the return. The cluster was not healthy 80 s after it, when the run ended. The benchmark killed the nodes in turn, which took 66 s and blocked its own
turns meanwhile, so the outage passed `failure_timeout`. It now kills them at once.

With that, at commit 15c30631, no turn failed either, within a timeout of 60 s, and the cluster was healthy 137 s after the return. The nodes logged 2,487 transfers, against 22,666 before the fix.
The run was ended during the following restart of all nodes, so its longest turn is unknown.

Between 2 and 11% of the nodes counted as slow, also before the loss, and caused 7,281 transfers. Most of those verdicts compared fsyncs on a tmpfs, which
only measure the wait for a core. [QUORUM-82](quorum-82-failover-without-cpu-time.md) reduces such verdicts.
