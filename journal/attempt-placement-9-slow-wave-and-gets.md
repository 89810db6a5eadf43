# PLACEMENT-9: a slow wave, and GETs for recently read objects

**The wave.** Two runs of `tiermem-bench density --entries 1500000 --baseline-entries 100000 --wave-duration 150s` used five nodes on one busy machine.
Each restarted one node before its wave. The rates are objects a second, for the cluster.

| Run | Result |
|---|---|
| No fault | 1,700 or more in all 5 s windows but one, which had 820 |
| `strace` delays each `io_submit` of the nodes by 50 ms, three times within 13 s | 2,800 before, and 150 during the delays. Then 1,400 to 1,600 for 30 s, and 11,000 after a further 25 s. |

In the second run, the nodes logged `congestion limits background work` down to the minimum rate. After a recurrence, `scheduler/congestion.rs` raises that limit by
1.25% a second, and drops it after 66 s. The original 240 objects a second on each node equal a limit of 31 MB/s. A restart with an empty page cache on a shared host
can cause such stalls, so this deliberate limit is the likely cause. The logs of the original run were not available.

**Open.** The second run also fell to about 700 a second, in bursts, from 105 to 147 s, without a fault or that message. Segment compaction shares the budget of the wave,
and is the next suspect. Nothing was changed.

**The GETs.** Ten runs of `tiermem-bench lifetime --agents 4 --days 150 --day 100ms --cold-objects 2` at a load average of 50 to 140 had none. Its counter then included
background requests. A read also goes to the archive, as documented, if its holder has been silent for 300 ms.
