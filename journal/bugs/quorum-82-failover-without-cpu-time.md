# QUORUM-82: without CPU time, a failover took over 30 s

The [closing check](../design/closing-check.md) on saturated CPUs showed three symptoms. They had three causes, and none gave a wrong answer.
Reads use no lease: a heartbeat round that starts after a read confirms it, so no guarantee depends on these timeouts.

| Symptom | Cause | Outage |
|---|---|---|
| No leader for 30 s with two of five nodes down | The timeouts grew with the square of the tick lag. | Yes |
| `history2`: one shard without a leader | A node falsely counted as slow 3 s earlier, and transferred that shard. | One election |
| `restore`: five shards without a leader | Their leader, node-4, missed the status timeout of 1.125 s. It led them in the previous status, and served requests meanwhile. | No |

## The timeouts: withdrawn, and open as QUORUM-83

**The change of this section is not in the product.** It is 647b8c78 and 901a6887 in the history. With the restored backoff, one of three further runs of `control-plane` still had not
finished its restart of all nodes after 330 s in total; the others took 71 and 104 s for it. That makes three of seven runs with shorter timeouts, against none of four without.
The difference is not significant, and the stall was not traced. But a restart that may never end is worse than a failover of 30 s instead of 20 s, so the previous timeouts stay.
Their test is an expected failure.

With the previous timeouts (89b6aecd), five of six runs finished that restart, in 71 to 87 s. In the sixth, a turn exceeded its timeout of 60 s during the restart, which ended the run.
It is unknown whether that was the same stall.

The fix of [QUORUM-81](quorum-81-election-storm.md) performed one of `factor` ticks. But a lagging loop also misses ticks, so both effects multiplied.

**Rule.** The factor counts elapsed tick intervals, whether the loop ran them or not. A Raft tick therefore takes at most 1 s, rounded up to a round of the loop.
The test is `failover_time_of_nodes_that_lack_cpu_time_is_bounded`.

| Time until all shards serve | Before | After | After, with a highest factor of 10 |
|---|---|---|---|
| Simulated zone loss; each node runs for 10 ms in each 50 ms | 2.2 s | 2.2 s | |
| In each 130 ms | 12.7 s | 4.8 s | |
| In each 300 ms | 48 s | 13.5 s | |
| In each 600 ms | 113 s | 17.4 s | |
| Two of five processes killed; all five run at `nice` 15 on one core beside two busy loops, and a commit takes 1 s (two runs) | 30 s, 31 s | 15 s, 23 s | 13 s, 19 s |
| `control-plane --nodes 60 --shards 2000 --server-cpus 3`, until healthy: return of the zone | 24 s | 24 s | Not reported |
| The same: restart of all nodes | 89 s | 82 s | Unfinished when the run was ended after 240 s |

The highest factor stays 20. Both "After" columns also limited the product of the factor and the election backoff to 32; see below.

With these rules, one of eight further seeds still missed the 40 s of the test: one group took 46 s, in steps of one election timeout, as repeated split votes do.
After a failed election, voters with a factor above 1 therefore take distinct timeouts, as recovering ones already did. All of 16 seeds then passed. The table precedes that change.
Three runs of the processes then took 8, 13 and 14 s, at a lower load: a commit took 0.6 s. A failover remains randomized, so it has no strict limit.

**The limit of the backoff was withdrawn.** With it, two of four runs of `control-plane` did not finish their restart of all nodes before they were ended, after 240 and 270 s in total.
All four runs without this fix finished it, in 65 to 112 s. The suspected cause is that an election of recovering voters needs all votes, and then takes longer than the limited timeout.
That is not traced, and no figure here was measured with the restored backoff. The shorter timeouts are the other possible cause.

## False slow nodes

A disk read or an fsync includes the wait for a CPU. These operations are rare, so a node with some waits compared itself with peers that had none, such as 148 ms with 1 ms.

**Rule.** While its ticks lag, a node uses the strict ratio of ten, and no reference below the round trips of its peers. Those show whether they wait for CPUs too, so a single node without CPU time still counts as slow.
The test is `waits_for_a_cpu_make_a_node_slow_only_if_its_peers_have_none`.

Two concurrent runs of `history2` on three saturated cores had 4 verdicts and 21 evicted leaderships before, and none after. Their faults differed, and both passed.
The rule does not remove all verdicts: the runs at `nice` 15 had 0 or 2 each, before and after.

An allowance of some multiple of the local lag was rejected without a measurement. A slow disk can block an event loop too, and would then hide itself.

## The status

A node multiplies its timeout for the status of a peer by its factor, up to the existing limit of 5 s. If only the peer lacks CPU time, `status` can still report it as unreachable,
and its shards as without a leader.

## Three regression scripts that failed once under load

Their logs were not kept.

| Script | Result |
|---|---|
| QUORUM-54 | A race of its set-up. The node that serves `declare-lost` deletes the join marker after its reply, and the script kills one node at that moment. If that node serves the call while the archive is paused, the same refusal follows; if another does, the script passes. The refusal is safe, and names its remedy. |
| SERVER-13 | Reproduced with all five nodes at `nice` 5 on one busy core: 30 of 40 commits exceeded 8 s, 27 after this fix, and none with `--control`. A deletion over 200,000 tombstones then takes over 2 s. Its scan blocks an event loop of each replica, which is the limit in [SERVER-3](server-3-overlapping-range-deletions.md). It passed there at `nice` 0. |
| QUORUM-5 | Not reproduced in two runs without CPU time. In one, reads took 0.5 s of their timeout of 2 s, and a false slow verdict transferred the new shard just after them. Such a transfer is the likely cause. |
