# Overload, tenants and the slowest calls

The slots of a node that this page describes have since been replaced; see [admission.md](admission.md).

## Problem

A node sheds calls beyond 512 slots, but the only overload run had one client. Its 256 calls in flight never filled a
node, so shedding had not run under load. The target: at twice the saturation rate, goodput stays above 80% of the peak.

All runs used five 2-vCPU VMs with TLS, and eight `tiermem-bench scale` generators with a timeout of 10 s on two more.
`scale` runs the turn of `turn`, and aligns and merges several processes. The network was a tunnel, and the host took up
to a fifth of the CPU time of a VM, unevenly. The node process got about 0.9 of the 2 vCPUs. Each figure is one run.

The first run collapsed: 3,950 turns/s at 4,000 offered, and 1,400 to 2,100 at 8,000. Each node refused about 12,000 calls
a second. A refused commit has already carried its 14 KiB over the network, and the client sent the next waiting call at once.

## Changes in the client

1. **An adaptive limit.** Each refusal lowers the calls in flight by one. The limit rises by one after as many answers as
   it allows, so small limits grow faster and clients approach equal shares. A fixed rate of increase was rejected by
   reasoning: all limits would then drift at random.
2. **A queue for commits, served twice as often as that of reads.** With one queue, both calls of a turn waited for up to
   9 s, and the recall was wasted if the commit then expired. Strict priority would starve the reads of a bulk writer.
3. **Fewer checks of queued calls.** Each of up to 8,192 waiting calls checked its route every 25 ms. The interval is now
   an eighth of its wait.

At 11,000 turns/s offered, on one cluster in the order "all", then top to bottom, with switches that were not committed:

| Client | Turns/s | Of the best | Commit p99 | Refusals of a node in a run |
|---|---|---|---|---|
| No change, 30 s | 3,390 | 59% | 9.7 s | 300,000 |
| 1 alone | 4,350 | 76% | 9.7 s | 2,300 |
| 2 alone | 3,160 | 56% | 9.7 s | 310,000 |
| 3 alone | 2,870 | 50% | 9.7 s | 320,000 |
| All, 60 s | 5,700 | 100% | 0.7 s | 2,200 |

Changes 2 and 3 gain nothing alone, since the retries dominate. Together they add 31% to change 1; I did not separate
them there, so the gain of 3 is not shown. The cluster held more data in each later run. An earlier pair at 8,000
offered, in the opposite order, gave 2,640 turns/s without the changes and 5,190 with them.

I first took 4,000 turns/s for the saturation rate. It was only where the retries began. The goodput at 11,000 is the
highest rate of any run (4,690 at 5,000 offered, 5,220 at 6,000), probably because full queues make larger batches. There was no
closed-loop run to confirm the peak. The generators dropped 3,200 turns/s at their own limit, so the clients saw about 7,800.

The slots of the node are unchanged. A plain gRPC client has none of these changes, and can still cause the collapse.

## Memory

The largest node had 1.03 GiB after 60 s of overload, and 1.36 GiB after the four runs that followed. Without overload,
at 3,500 turns/s, it had 0.9 GiB after 150 s. So queued calls do not add to it visibly, but no run was long enough to show where the growth ends.

## Tenants

The light tenant completed its 100 turns/s without an error, also beside the collapse of the old client. Its recall p99
rose from 23 ms to 410 ms, the same as beside 5,000 turns/s. An admitted call waits in the same log, disk and socket
queues as all others. Isolating latency would need fewer slots or a scheduler for each of these queues; neither was tried.

## Stalls above 1 s

`docs/reference/benchmarks.md` has the table.

- **4 s without a fault, at 3,500 turns/s.** One node used a tenth more CPU time and wrote a fifth more for 15 s, which looks
  like an index compaction. Its VM had no idle time, so it shed 1,500 calls, whose retries were slow. Throughput did not drop.
  In the 120 s before, the slowest call took 754 ms.
- **Timeouts after a kill at that rate.** The sampled errors name one of the slowest VMs as overloaded, and continued for the
  15 s that the run lasted after the snapshots. Goodput fell by 6%. This is missing capacity on one node, and is not fixed. Afterwards one of the
  eight final reads timed out, so that slice was verified only by its recalls.
- **Two generators got no reply for 10 s during a preload**, while six others finished. That is why the second kill run
  had 1,875 turns/s instead of 2,500. Forty further starts did not repeat it. By reading the code I found that only streams counted as
  activity of a connection. A probe behind megabytes of commits can thus time out after 500 ms, and the client then sends all of
  them again on a new connection. A test with a proxy of 2 MB/s fails without the fix, which counts every answer. That this
  caused the two failures is likely but not proven, and the runs above precede the fix.

## Overload and failures on five machines, with the earlier data path

The following are single runs on five 2-vCPU AMD EPYC VMs with TLS and a tunneled network. The tunnel and the host took about
half of their CPU time, which made all latencies long. Eight generators on two 4-vCPU VMs ran
`scale --slice I/8 --groups 10000 --timeout 10s --rate RATE`. No run had a wrong answer.

**Overload.** The cluster saturates at about 5,700 turns/s. A second [tenant](../../docs/operations/security.md#tenants-and-tokens) ran
100 turns/s from a ninth generator, and completed all of them.

| Offered by the busy tenant | Completed | Its recall p50, commit p99 | Light tenant: recall p99, commit p99 |
|---|---|---|---|
| 8 turns/s | All | | 23 ms, 35 ms |
| 5,000 | 4,692 | 0.1 s, 0.8 s | 426 ms, 623 ms |
| 11,000, for 60 s | 5,700 | 9 s, 0.7 s | 410 ms, 557 ms |

At 11,000 turns/s, each node [refused](../../docs/reference/overload.md) 25 to 50 calls a second, and the largest grew to 1.03 GiB. The excess
failed as `Unavailable` in the clients, or was dropped by the generators at their limit of 8,192 turns in flight. Tenants
share the queues of a node, so a light tenant keeps its rate but not its latency.

**The slowest calls.** One node was killed with SIGKILL and restarted 30 s later. With `cluster.log_retention = "1 MiB"`,
it then installed a snapshot of each of the ten shards, within 15 s.

| Turns/s | Period | Recall p99.9, max | Commit p99.9, max | Failed turns |
|---|---|---|---|---|
| 1,875 | Undisturbed, 30 s | 131 ms, 176 ms | 193 ms, 217 ms | 0 |
| 1,875 | The kill and the next 30 s | 541 ms, 754 ms | 352 ms, 786 ms | 0 |
| 1,875 | The restart and the next 60 s | 737 ms, 1.0 s | 1.0 s, 1.6 s | 0 |
| 3,500 | Undisturbed, 150 s | 1.9 s, 4.1 s | 721 ms, 3.2 s | 0 |
| 3,500 | The kill and the next 30 s | 9.4 s, 9.4 s | 1.3 s, 2.8 s | 1.5% |
| 3,500 | The restart and the next 30 s | 10 s, 10 s | 2.5 s, 4.3 s | 4.2% |

**From 60% of saturation, the loss of one of five nodes can cause timeouts.** Its leaderships spread by load, but a node
with two shards then leads three, so leave spare capacity on the slowest node.

## Not built: useful work within a second

At twice the capacity, almost no turn completes within 1 s. These notes are from reading the code; nothing was measured.

- **Three queues each exceed that second.** The client's is FIFO for 9 s. The node's waits up to 1 s, and is always FIFO with a timeout of 10 s, because it turns to the newest call only after a quarter of the timeout.
  On slow CPUs, the 512 slots alone take over half a second for each call. So a newest-first queue in the client cannot suffice: the calls in flight must follow their latency too.
- **Newest first starves a closed loop.** A caller with more workers than the window succeeds in FIFO order, and would lose its oldest calls. Its queue has a constant length, while that of an open loop grows.
  So move old calls to a second queue only while the first one grows, and give the second half of the permits otherwise.
