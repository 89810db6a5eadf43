# PLACEMENT-9: a slow wave, and GETs for recently read objects

**Found** in a density benchmark.

**The wave.** Two runs of `tiermem-bench density --entries 1500000 --baseline-entries 100000 --wave-duration 150s` used five nodes on one busy machine.
Each restarted one node before its wave. The rates are objects a second, for the cluster.

| Run | Result |
|---|---|
| No fault | 1,700 or more in all 5 s windows but one, which had 820 |
| `strace` delays each `io_submit` of the nodes by 50 ms, three times within 13 s | 2,800 before, and 150 during the delays. Then 1,400 to 1,600 for 30 s, and 11,000 after a further 25 s. |

In the second run, the nodes logged `congestion limits background work` down to the minimum rate. After a recurrence, `scheduler/congestion.rs` raises that limit by
1.25% a second, and drops it after 66 s. The original 240 objects a second on each node equal a limit of 31 MB/s. A restart with an empty page cache on a shared host
can cause such stalls, so this deliberate limit is the likely cause. The logs of the original run were not available.

**The pauses.** The second run also fell to about 700 a second, in bursts, from 105 to 147 s, without a fault or that message.
Two runs with `--entries 600000 --baseline-entries 100000 --rate 200` on four CPUs repeated that. In one, the fresh bytes of two leaders did not change for about a minute.

**Cause.** A batch is limited by its bytes and groups, not by its payloads. An attempt added the archive copies of each 8,192 payloads in staging entries, and dropped
their local copies in later cutover entries. The scheduler charges both as uploads. So the rate of tiny objects falls to as little as half of the documented one, and during the second pass no object counts
as moved. The two leaders had two shards each and 41,700 and 40,500 due objects. They paused with about 8,900 and 7,700 left, which is the remainder after four such steps.

**Fix.** When a copy step reaches its limit, the groups that it has covered cut over before the others continue. Steps that add local copies still stage them, because a holder keeps
an uncommitted copy only for 4 s. A limit on the payloads of a batch was rejected: a job knows only the objects of its group, which would shrink the packs of incremental uploads.

**Test.** `upload_of_many_tiny_objects_changes_each_payload_once` was an expected failure before the fix. The benchmark was not repeated.

**Cost.** None is known. A group with 1,024 payloads still needs two changes for each, and the limit after disk stalls is unchanged.

**The GETs.** Ten runs of `tiermem-bench lifetime --agents 4 --days 150 --day 100ms --cold-objects 2` at a load average of 50 to 140 had none. Its counter then included
background requests. A read also goes to the archive, as documented, if its holder has been silent for 300 ms.
