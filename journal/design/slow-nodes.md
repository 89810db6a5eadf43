# Slow nodes

## Problem

One slow node set the p99 of the whole cluster, because it kept its leaderships while `status` said healthy. Leaders
already ranked slow followers last, but nobody judged a leader.

## Who decides

| Option | Assessment |
|---|---|
| The control leader, from heartbeats | Heartbeats take 2 s at 300 nodes, and the control group may be down or led by the slow node. |
| Each leader judges its followers, and a majority evicts | Nobody observes a node that only leads, and each observer needs its own hysteresis. |
| Each node scores itself, and compares that with the scores of four peers | Chosen: one state, one hysteresis, constant cost. Its weakness is that the verdict must leave through the slow link. |

Only the last option was built.

## What is measured

- **Probes on their own connection.** Timestamps on Raft batches would be free. But on a busy connection the next packet
  repairs a loss, while a client with few requests waits 200 ms.
- **Both directions.** A process that is stopped 80% of the time sends its probes while it runs, and sees nothing. Peers
  therefore report their round trips back.
- **Means of windows, then ranks.** A median misses 5% loss, and a plain mean takes one stall for a fault. At 20 probes a second
  the model did not detect 5% loss within 4 s, so a node probes four times as often after a stall.
- **A padded probe.** A capped link looks healthy once its load has left, and the node would return every 13 s.

## Simulation

Five nodes, 52 turns/s; p99 in ms from 5 s after the onset. Undisturbed, recalls take 9 or 10 ms and commits 19 ms. Payloads are written
before the entry in both columns.

| Fault | Before: recall, commit | After |
|---|---|---|
| 50 ms of delay | 112, 169 | 12, 20 |
| 40 ms for each disk operation | 10, 197 | 10, 19 |
| Stopped for 200 ms of 250 | 189, 22 | 12, 19 |
| 5% loss | 11, 216 | 10, 20 |
| A link of 80 KB/s | 961, 496 | 12, 20 |
| Link, disk and delay on three of six nodes, from 8 s | 11,257, 10,709 | 28, 153 |

With 150 ms on all disks, a commit wrote 5.02 copies before the hedge budget, and 3.32 with it. Hedges of Raft appends and read rounds
are outside that budget: the first only send earlier what a tick would send, and the second are shared.

## Separate machines

Six clusters of five 1-vCPU VMs with TLS ran at the same time, three with each build: `interference --groups 500 --rate 150
--month-old-rate 3 --duration 25`. "After" is fe0edb6, which has neither one-round commits nor the corrections below. Cells are p99 in ms
from 5 s after the onset.

| Fault | Recall before | After | Commit before | After | No leadership from |
|---|---|---|---|---|---|
| 50 ms of delay | 139, 142, 149 | 72, 34, 54 | 188, 193, 192 | 134, 63, 91 | 4, 3, 3 s |
| 100 IOPS | 269, 333, 342 | 34, 51, 65 | 501, 511, 602 | 76, 130, 186 | 4, 3, 3 s |
| Stopped for 200 ms of 250 | 389, 434, 211 | 40, 34, 54 | 525, 537, 258 | 66, 63, 90 | 4, 2, 3 s |
| 5 Mbit/s | 1,710, 2,012, 1,936 | 25, 84, 56 | 1,255, 953, 778 | 45, 130, 89 | 1, 3, 1 s |
| 5% loss | 26, 28, 22 | **44, 43, 58** | 79, 80, 116 | 116, 100, 92 | 5, 8, 5 s |

No call failed, and no answer was wrong. In these 15 runs only the disturbed node was named, once, and its leaderships returned 13 to 15 s after
the fault ended.

**The target of 1.5 times is missed.** Undisturbed recall p99 was 16 to 32 ms, so the ratio is about 2. The benchmark's own ratios are not usable: some faults began
a second early, inside the first quiet period, and the second one was two to four times as slow with both builds, probably because the next case was already loading its data. In the three timelines that I read, most seconds are at the undisturbed
level, and one or two reach 100 to 210 ms at 14 s, when the rebuild of warm copies starts. That rebuild now runs one attempt at a time, and the padded probe has 32 KiB
instead of 128. Neither change is measured.

**With packet loss, eviction lost.** The generator's few busy connections repair losses quickly, so there was little to gain. The simulation, in which
each loss costs 200 ms, stands for many clients with few requests each.

Month-old p99 stayed at up to 272 ms, because the only warm copy is on the slow node until the rebuild.

## Loss, join and drain

One 8-vCPU VM for each build; three runs; recall p99 over the undisturbed one. The loads assume a saturation of 3,000 turns/s, which was not measured.

| Case | Before | fe0edb6 |
|---|---|---|
| A node is killed at 2,100 turns/s | 1.1, 1.0, 0.7 | 1.0, 1.4, 1.2 |
| Commit p99 after its return | 9.4, 1.0, 1.2 | 0.9, 1.1, 1.3 |
| Join at 750 turns/s | 4.7, 4.9, 4.6 | 5.5, 4.7, 5.0 |
| Drain | 2.7, 1.5, 2.4 | 3.3, 2.1, 1.6 |

Pacing snapshots gained nothing here. The excess is in the first two seconds, in which shards split or change their leader. The index work of joins and drains
was paced only later. A follower that catches up from the log is limited only by its window of 2 MiB, but a restarted node gets no leadership until all its replicas are active.

On the 1-vCPU clusters, I killed a node at 70% of the measured saturation. Those runs were cut short, so they have no latencies. The other four nodes had almost no idle time, and calls timed
out in two of three clusters with fe0edb6, and in one of three before.

## Withheld CPU time

On 300 machines whose hosts withheld 12% of the CPU time, and over 29% on a tenth of them, slow leaders passed a shard on 337 times in six minutes. The logs of that run are gone, so the cause is inferred. A node leads
two shards, and its recovery delay grows from 10 to 30, 90 and 270 s. A node near the limit is thus evicted four times in six minutes, and 337 transfers need only about 40 such nodes.

Ten local nodes of acfe92bb ran 400 turns/s, with SIGSTOPs of exponential length. All lost 8% of their time in stops of 8 ms, which gave a recall p99 of 22 ms. Two lost more: the same two for 50 s, and then
another pair every 6 s for 65 s. `cluster.slow_node_margin=10s` turned the rule off. Each cell is one run; the loopback interface had no delay.

| Two nodes lose | Pair | Evictions | Recall p99 in ms; recalls over 50 ms | Without the rule |
|---|---|---|---|---|
| 35%, in stops of 25 ms | Steady | 0 | 69; 402 | 73; 422 |
| | Changing | 0 | 59; 352 | 62; 374 |
| 50%, in stops of 60 ms | Steady | 1 of 2, after 17 s | 159; 940 | 201; 1,461 |
| | Changing | 4 | 156; 1,363 | 146; 1,197 |

- **An eviction helps if the loss lasts, and costs a little if it does not.** All five came from round trips of 24 to 33 ms, against 2 ms. With a changing pair, the noise had moved on about when they took effect, and
  the rebuild of warm copies sent 276 GETs.
- **The rule evicts too rarely here, not too often.** Late ticks select the ratio of 10, and a node without CPU time has those. Even a margin of 1 ms evicted nobody in the first two rows.
- The rule is unchanged. A lower ratio for an excess that lasts for 10 s would help the steady rows, but that ratio is what ended the cascades below, and it needs a run on separate machines.

## Mistakes

- **Evictions cascaded in those runs.** Queues alone made saturated nodes differ by 3 to 15 times, and three or four healthy nodes of each cluster were evicted in turn. The injected
  disk faults had ratios above 70. The ratio is now 10 instead of 3 wherever spare capacity is in doubt. A unit test checks that. One run of 34379fa on a heavily
  loaded machine killed a node at 70% of saturation without an error or an eviction. In its delay case, one shard changed its leader three times, where the benchmark allows two.
- Three nodes that became slow together got a healthy fourth one evicted, through its appends to them. Signals that depend on peers now need two more windows.
- With payloads in the entries, a leader behind a saturated link could never send its log to a successor, and commits took 36 s in the simulation. After 500 ms it now tells the voter
  with the longest log to campaign.
- Among several slow holders, the one with the quickest appends was the one without bandwidth. They are now ordered by the latency of copies. Trying an unmeasured one
  first gave a commit p99 of 241 ms, and last 153 ms.
- The simulated link sent whole frames in turn, so each heartbeat waited for seconds. That hid the slow flag for 13 s, and it took several wrong guesses to find.

## Nodes of different sizes

The balancer starts a small node with the weight that it cannot take, so its sum of squares needed no other change. With five nodes, every node has every shard, so holders matter
too: among unequal holders, one that is 5 points above their joint utilization ranks last. In a simulation with two nodes of 32 MiB and three of 128, utilization was 38 to 55% before, 39 to 50% with a
tolerance of 3 points, and 41 to 50% with 5. No byte went to the archive in any of them, so that run is milder than the reported case of 23%.
