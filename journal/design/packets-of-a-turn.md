# The packets of a turn, and the detection of failures

## Problem

On 300 machines, the nodes sent 80 packets for a turn at 17 turns/s a node, and 28 at 133. The plan was one failure detector for each pair of nodes with slow timers
for the shards, and shorter paths for messages.

## Method

Twenty local nodes have the same two led and eight followed shards each. `turn --groups 1000` ran at 333 and 2,666 turns/s, with the client of acfe92bb, so each read had the
round of its leader. The builds used `--profile quick`, a tmpfs and no TLS. Packets are the `segs_out` of the sockets of the nodes. Two clusters ran at once on 14 vCPUs, beside a load of 70 to 110
from other work, so only the two sides of a pair are comparable. **Each figure is one run of 6 s, and no p99 here separates two variants.** Temporary switches turned single steps off.

## What the packets were

Of 58 packets at 17 turns/s a node, **25 were TCP acknowledgements without data.** A request and its response used different connections, so neither could carry the acknowledgement of
the other. By calculation, heartbeats caused 19 of the 58.

In a profile of that load, sending took 18% of the CPU time, `epoll_wait` 12% and receiving 4%. The ticks took 3.5%, of which 1.8% repeated the search for unlocated payloads in an unchanged state.

## Result

| For a turn | 17 turns/s a node: 5a8567b1 | All steps | 133 turns/s a node: 5a8567b1 | All steps |
|---|---|---|---|---|
| Packets | 60 | 36 | 24.0 | 16.8 |
| Of those, between nodes and without data | 25 | 10 | 7.4 | 1.9 |
| System calls; context switches | 158; 41 | 117; 32 | 61; 13.6 | 51; 10.8 |
| `fdatasync` | 6.2 | 5.4 | 2.7 | 2.4 |
| CPU time, us | 5,699 | 5,088 | 2,185 | 2,081 |

A second pair, with the switches, gave 55 to 36 packets and 9% less CPU time at the low rate, and 22.3 to 15.3 packets and 8% less at the high one. Read rounds have a fourth recipient while
they are slow, as on the 300 machines. **With four in every round, a turn took 17.3 packets, which misses the target of 16.** The uprobes for allocations and task polls failed in most runs, so those have no comparable count.

An idle node sends 29 packets a second instead of 39, and **its CPU time has not changed:** 0.39% of a core. It wakes about 21 times a second, for 9 Raft frames, pings, clock readings and checks of its port.

| Step | Its own effect | Kept |
|---|---|---|
| A response returns over the connection of its request, and replaces the ping of that end | Without it, 50 packets instead of 36, and 22.4 instead of 15 to 17 | Yes |
| Appends replace heartbeats, and a lazy voter gets one in 100 ms | Without it, 39 instead of 36, and 17.6 instead of 15 to 17 | Yes |
| Followers answer the heartbeats of reads on the task of the connection | 2.3% less CPU time at the high rate, and 1.4% on five nodes at 2,000 turns/s | Yes |
| Each applied state is searched for unlocated payloads once | Not measured alone; at most the 1.8% above | Yes |
| Followers apply every 200 ms instead of 50 (16c14b12) | 0% at 500, 2,000 and 2,500 turns/s on five nodes. I had expected 5%. | No |
| No thread pool | 0% at 2,500 turns/s. At 4,000, 26% less CPU time, but a recall p99 of 24 ms instead of 10. | No |

## Why there is no detector for each pair of nodes

With two shards a node, two nodes share about one shard, so such a detector sends as many heartbeats as the shards do. Where they share many, [sentinels](sentinel-groups.md) already cover the idle ones.
Only a longer interval would save more. But the time to detect a failure and the tolerated pause of a leader are the same quantity: the election timeout, less the age of the last message.
An interval of 200 ms would therefore lengthen a failover, or depose a leader after a pause of 150 ms. By calculation it would save 4% of the CPU time at the low rate.

So the traffic of a shard is its detector, and the interval and the timeouts are unchanged. The first version let each new append of a lazy voter replace a heartbeat, also while
none was acknowledged. A test with lost appends found that; an append now counts only while the previous one is acknowledged.

| `tiermem-verify failover --trials 6`: p50; maximum, ms | Killed | Paused | Cut off |
|---|---|---|---|
| 5a8567b1 | 452; 624 | 544; 659 | 440; 546 |
| All steps | 444; 605 | 554; 684 | 508; 625 |

Each cell has 11 to 20 samples, too few to separate the builds. A rolling upgrade from acfe92bb with a rollback passed, and so did two rounds of chaos with one-way cuts and connection cuts.

The detection of slow nodes is unchanged, so they pass their shards on as often as [before](sixty-machines.md).

## The rules of a reply path

- The handshake shows whether the caller decodes messages, so nodes of version 7 get them as before.
- Only a message that has passed the checks of its sender selects a path. A copy of the cluster cannot attract the responses.
- Votes use the connections of their senders, and so do all responses while the latest attempt to connect to the leader has failed. That alone left a leader with blocked ports
  its role for 4 s, so the responses to periodic heartbeats now use those connections too. The figures above precede that; [NETWORK-13](../bugs/network-13-leader-that-accepts-no-connection.md) has its cost.

## Not built

| Design | Its share of the profile | Why not |
|---|---|---|
| One read round for all shards of a node | 4 to 6% in its ablation, with two recipients | It would be a third way to confirm a read, beside the round of the leader and the term queries of clients. |
| Cached headers of batches | 1.5% | The header has the identity checks against copies of the cluster, which would become stale. |
| No `publish` without a change | 0.6 to 0.8% | The comparison needs most of the same values. |
| Payloads by reference | All copies take 2% | Its ablation was within the noise. |
| No task that waits for the segment writer | Under 1% | The event loop would poll the same futures. |

## Cost on 300 nodes

No step adds a message, or a request to the control group or the archive. While a member is absent, recovering or changing, its shard sends heartbeats every 100 ms, as before.
A node keeps one map entry for each accepted Raft connection.

## Against acfe92bb on five nodes

Three alternating runs of `turn --groups 3000 --warmup 2 --duration 8` on an idle VM with 8 server vCPUs, both built with `cargo build --release`, so without PGO. They are too short for the steady state.
50987949 has the fix of NETWORK-13, which gave back a part of the saved packets. On loopback, its client does not use the read in one round trip. No run had an error or a wrong answer.

| Load | Figure | acfe92bb | 50987949 |
|---|---|---|---|
| 300 turns/s | CPU time of a turn, us | 3,412 (3,358 to 3,444) | 3,433 (3,220 to 3,518) |
| 2,000 turns/s | The same | 1,797 (1,754 to 1,997) | 1,801 (1,784 to 1,814) |
| 2,000 turns/s | Recall p99, ms | 2.97 (2.85 to 7.56) | 3.31 (3.21 to 3.33) |
| Saturation | Turns/s | 11,530 (11,303 to 12,180) | 13,243 (13,100 to 13,912) |

At normal load on five nodes, the changes since acfe92bb save no CPU time without PGO. The target is 0.55 times.
