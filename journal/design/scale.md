# Scale

## Problem

Nothing had run on more than seven machines. Reading the code for costs that grow with the cluster
found four: each node sent a heartbeat to every other node in turn, which kept up to 120 connections
open in each direction, all pinging four times a second; every map change sent the whole map to every
node; every routing probe of a client returned the whole map, up to 20 times a second during a
failure; and all packs went to one archive process.

## Idle cost

On 20 local processes, on a shared and loaded machine, an idle node used 5.3% of a core in a release
build and 6.2% in a development build. `strace` counted 410 `epoll_wait` and 220 `writev` calls a second,
and the profile was flat: the cost was in the wakeups, not in any function.

| Option | Result |
|---|---|
| Coalesce heartbeats by node pair | Already done. With about ten replicas a node, two nodes share only one or two shards. |
| Stop the Raft clock of idle groups, with a liveness protocol between nodes | Not built. It needs a second failure detector. |
| Run idle groups at a tenth of the speed, and wake them on any request | Chosen. It changes only the timing of ticks. |
| Ping only connections that wait for something; align all polling loops to one grid | Chosen. |

Together they gave 0.96% in the development build. I did not measure them one by one. Failover on five
local processes, 25 to 31 samples each, under the same load from other work:

| Leader | p50 | Maximum | Longest call |
|---|---|---|---|
| Killed while busy | 500 ms | 626 ms | 615 ms |
| Killed while idle | 392 ms | 586 ms | 573 ms |
| Paused while idle | 456 ms | 580 ms | 570 ms |
| Stopped by SIGTERM | | | 156 ms |

I expected idle shards to be slower. They are not, because the slow clock has already counted part of
the election timeout. No trial had a client error.

The changed timing made a scenario fail that turned out to fail on most other seeds before, too: the
pack loop remembered the garbage from before its deletions, and overlooked a pack of the same size
that died next.

## Growing from 5 to 300 local processes

One run, at 30 turns/s, on a 32-core machine whose load average was between 60 and over 400. Splits
reached 600 shards in about 25 s. After 748 s the median node had 10 replicas and 2 leaders, and the
founders were down from 571 to at most 62. It had copied 563 MB, while the three copies grew from 445
to 756 MB. No answer was wrong and the final read was complete, but 27 calls timed out after 60 s while
the machine stalled. The five founders are the limit: each leads a hundred shards for a while and
takes part in four moves at a time.

## One-core machines

At 133 turns/s a machine, 10 and 50 one-core machines did the same work for each CPU second, 316 and 314
turns, but the machines were saturated. The node took 41% of the core, and the network tunnel and the
agent of the test environment took 28%. The kernel had 56% of the node's samples. A shard sees about 66
turns a second, so nothing is batched, and each turn costs about 20 messages between nodes. Segment
compaction rewrote 25 GB in the 200 s. Recall p99 was 270 to 520 ms before any fault, and ten machines
completed at most 2,500 turns/s.

The overloaded run on 50 machines found these faults:

| Observation | Cause | Change |
|---|---|---|
| Two destroyed machines were marked down after 83 s, with a timeout of 20 s | Three nodes were control leader in turn, and each election restarted the timeout | Silence adds up over a node's terms |
| During the repair, two neighbors of those machines reached 3.8 GB; one was killed, and the final read failed | I blamed the repair: its copies had no memory limit on their recipient, and each small payload kept its whole read range alive. The next run showed that this is at most a part; see below | A limit of 16 MiB on the recipient, and copies out of sparse ranges |
| A join caused three more moves between old nodes | A difference of one replica in ten was at the tolerance of 10% | 15% |
| The join downloaded 43 MB from the archive | My guess was hedged reads; see below | |

The join and a drain together copied 2.08 GB, where two mean nodes hold 2.4 GB.

## Two-core machines

[The manual](earlier-figures.md#scaling) has the figures. With the changes above, the two destroyed
machines were marked down after 20 s, and the final read was complete. A second core lowered the median
recall from about 60 ms to 9 ms, and raised the CPU time of a turn from 3.1 to 5.2 ms.

- The drain downloaded 98 MB, which is exactly the warm share of one node, so it was no hedging. The new
  member fetches the copies, and it ranks a holder from which it has not heard below the archive. Followers
  never hear from each other. The simulated test had missed that because it counted the flows that the
  engine intended, not the bytes that the archive served. The successor of a running node now asks that
  node first. That change has been checked only in the simulation.
- Memory grew on every node, not only near the repair: from 0.4 GB to a median of 2.0 GB in 160 s, which
  is about the rate at which a node receives payloads. That also explains the kill on one-core machines.
  I did not find the cause. The index's caches account for up to 1.2 GiB.
- An idle node used 2.7% of a core on these VMs against 1.0% locally, with the same figure for 10 and 50
  machines. I measured it only 8 to 18 s after `init`, and more polling loops had been added by then.

## The memory growth

With large blocks in the system allocator (`93fe672`), five local nodes at 133 turns/s each grew by 2 MB/s
instead of 8, to about 0.8 GB in 300 s, on a shared machine. That looked like the DRAM tier and the index filling up. To
get past those, I ran five nodes with a 64 MiB DRAM tier at 4,000 turns/s on an 8-vCPU VM. They passed 2 GB.

I suspected slices that pin network buffers. They do not: the peer protocol decodes into owned values, and the DRAM tier copies.
One node of 2.0 GB had instead:

- 242 threads, 233 of them Tokio workers and blocking threads. A burst of reads starts threads, up to 512 for each runtime.
- 1.46 GB in mimalloc's arenas, all in huge pages. Of 6,000 sampled pages, 41% held only zeros. Each thread has its
  own pages for each size class, and a huge page makes their unused parts resident.
- 238 MB in 195 blocks of 1 to 2 MiB, which matches the thread-local write buffers.

`936c4ee` limits the blocking threads to 32, and to 16 for background work. One run each, in MB for the five nodes; the
second build also had nine minutes of unrelated commits:

| Time | Without a limit | With it |
|---|---|---|
| 85 s | 901-1,054 | 737-748 |
| 145 s, when the disk became full | 1,112-1,515 | 781-804 |
| 480 s | 1,854-2,261 | 1,107-1,171 |
| After the final read | 3,326-3,838 | 1,575-2,166 |

On ten machines at 133 turns/s each, the median after 150 s fell from 874 to 681 MB, and the peak from 1,478 to 735 MB; the first run
had 30 s more of turns. Turns for each CPU second were 180 and 192, which is within the noise.

The limit may cost latency in overload. On the saturated VM, recall p99 in the first four 30 s windows was 105, 287, 303
and 377 ms without it, and 76, 250, 558 and 574 ms with it. With the full disk it was at most 0.64 s without, and up to
5.6 s with it. Several hundred other VMs started during the second run, and I did not repeat it or try another limit.
The growth with a full disk, and the gigabyte that the final read adds, are not explained.

## 300 machines

One run; [the manual](../../docs/reference/scaling.md#300-machines) has the figures. `init` succeeded at the first attempt, and the preload of 120 GB
took 28 s. Throughput and correctness held. What did not:

- **Recall p99.** It was 57 ms before any event, and 45 to 94 ms in the stages of a ten-machine run of the same build, so size is not the
  main cause. A UDP echo between a generator and a node alone had a p99 of 25 to 43 ms. But every 10 s window had a recall of 0.8 s or
  more, against at most 0.4 s on ten machines with a thirtieth of the samples. I did not find out why.
- **The wave.** I sized the archive from the 50-machine run, where two machines took 5 GB within 20 s. Eight took 80 to 90 s for 30 GB, and only
  2.3 GB had arrived after the first 30 s. The nodes logged 8,542 failed copies, all with "no response" to a PUT, and the archives logged 31,000
  connections that were closed during the TLS handshake. So the archives were saturated, the PUT timeout expired, and the retries added
  load: 74 GB were written. A limit on concurrent uploads that shrinks after a timeout should prevent that. It is not built.
- **Repair.** The machines were marked down after 20 s. Ten of the twelve shards were whole 14 s later, and two took 19 s more. They
  probably waited for the same uploads, but I have no evidence for it.
- **Status.** Two of its 16 samples lacked running nodes, which also distorts the CPU figure of single windows. CPU times from `/proc` give
  90% of the ten-machine efficiency, where the status gives 93%.

## Memory, with a heap profile

I sampled the live heap by block address, with a backtrace for each sample, in five nodes on one 8-vCPU VM at 1,800 to 2,000 turns/s.
I expected one structure without a bound, such as the deduplication rows. There was none: the live heap of a node reached 420 MiB after
150 s and about 500 MiB after 900 s, while the resident size went from 770 to 1,000 MiB.

| Live after 900 s, on the node with the largest heap | MiB |
|---|---|
| Rows of the index in memory; the slots of their hash tables | 85; 115, up from 39 at 310 s |
| DRAM tier, configured as 64 MiB; the estimate has a sampling error of about 12% | 75 |
| Raft logs, 8 MiB for each of 11 replicas | 106 |
| Block cache, Bloom filters and block indexes | 76 |
| Write buffers of the I/O threads; reads in flight | 46; 49 |

Only the slots grew without more content: an evicted row leaves a deleted slot, and a table that runs out of empty ones doubles. A partition
now shrinks after an eviction. The other half of the resident size belongs to the allocators. Each node of that run had another mimalloc setting:

| Setting | Resident MiB after 300 s | After 900 s | CPU seconds |
|---|---|---|---|
| Default | 843 | 997 | 1,075 |
| No huge pages | 659 | 920 | 1,071 |
| Reclaim a page at any free | 850 | 1,045 | 1,050 |
| Retain no full page, collect ten times as often; on another disk | 817 | 997 | 1,014 |
| Two worker threads instead of eight; on tmpfs | 793 | 998 | 888 |

Huge pages cost up to 200 MiB, but that is a constant, and I could not measure their gain at saturation. I changed no setting. Reading the
code explained the gigabyte of the final read: each streamed read could hold 48 MiB, and gave up its slot in the load limiter when it began.
Charging streams to that limiter would let eleven stalled clients block a tenant, and waiting for a semaphore would let them block all streams.
So streams share 128 MiB, and one that finds none left goes on with windows of 1 MiB. [The manual](../../docs/reference/scaling.md#memory) has the longer run with both changes.

## Idle nodes, again

Twenty idle nodes on one VM each used a median of 2.9% of a core. One made 146 `epoll_wait` calls a second, but only 19 `writev` calls, so
timers caused the wakeups: the Raft tick, and a dozen polling loops of which half were not on the grid. While all replicas of a node are idle, the event
loop now performs ten ticks twice a second, and the loops run together once a second. A request or a Raft message wakes both at once, so the simulated
failover still takes under a second. At 300 nodes the medians of three VMs were 1.4, 1.5 and 1.9%, with 74 `epoll_wait` and 25 `writev` calls a
second. The two figures are from different cluster sizes; the earlier 300-machine run had 2-3%. The five members of the control group are never idle.

## Releases

A node asked all shards to release a segment of an earlier boot. It also asked all descendants of each shard that it had ever served, which
for a founder is the whole cluster. Storing the served ranges would not survive a rollback, and would still only grow. The directory of the
segment names its groups, so the node now asks their owners and its own shards, and all shards only for a corrupt segment. That costs one read of the
directory for each deletion, which a node with a replica of every shard skips.

## Growing from 5 to 300 on VMs

Both runs finished; [the manual](../../docs/reference/scaling.md#growth) has the figures. I raised `max_moves_per_node` to 16 to save machine time. They found two faults:

- **Splits rewrote the archive.** The first run uploaded 486 MB and downloaded 152 MB, for 300 MB of archived data. Each half of a split counted
  the payloads of the other as garbage, and compacted the pack, at each of six levels. No test had combined growth splits with packs that are worth compacting.
  Judging only a shard's own share of a pack would never compact one whose other shares have died. So the shard now asks its relatives for their live
  bytes, and keeps the answer for ten minutes or more. The second run uploaded nothing. It still downloaded 48 MB, all during the moves; I assume hedged
  reads on the saturated VMs, and did not verify that.
- **Compaction raced with moves.** A compaction on a departing node wrote to its successor, was fenced by the move, and the move copied the same bytes. The
  simulated join showed that on 5 of 60 seeds, with up to 24% more bytes. Compaction now waits for the move, and none of those seeds shows it. Both runs on VMs
  predate this, and the second abandoned 14,000 migrations.

The latencies of these runs say little. A VM with 98 nodes had 200 runnable threads on 8 cores, and about one of the 600 shards held an election each second.
No `status` call missed a node, now that its timeout grows with the cluster; the calls took 2 to 4 s.

## Joins and drains on 2-core machines

The bytes meet their target, and recall p99 misses it by far: 2.3 to 3.6 times the earlier value in the worst 10 s window, at 133 and at 50 turns/s a machine. A planned move runs at the
priority of a repair, although no copy is missing. Giving it that of a demotion should let the scheduler steer it by the latency of recalls, and would make a drain longer. The next section shows that this guess was wrong.

## Pacing joins and drains

Six 4-vCPU VMs on shared hosts served 800 turns/s on 6,000 groups, and were 34-44% busy. A seventh joined under a new name and was drained, four times in each
of four runs. One binary (`7e6097b` with switches) served all variants. The data grows during a run, so a row names its run and its position in it. Each cell has
the duration, recall p99 in the 10 s before and over the whole event, their ratio, and the ratio of the worst 10 s window. No run had an error or a wrong answer.

A priority only orders the waiters of the scheduler: a repair already follows its rate. But that rate has a floor of 225 MB/s, which bounds disk traffic, while a move of small
payloads costs CPU time and Raft entries, and those were free for a repair. So the other variants charge the leader's index budget, as a demotion does:
"16, 64" means 16 times the copied bytes before each transfer, and 64 KiB for each changed payload.

| Variant | Run.position | MB, join and drain | Join | Drain |
|---|---|---|---|---|
| Unchanged | 1.1 | 355, 389 | 8 s, 22 to 38 ms, 1.76x, 1.67x | 5 s, 21 to 31 ms, 1.52x, 1.43x |
| | 3.1 | 374, 441 | 7 s, 29 to 70 ms, 2.43x, 2.04x | 6 s, 17 to 33 ms, 1.88x, 1.62x |
| | 2.2 | 449, 538 | 10 s, 22 to 39 ms, 1.81x, 1.81x | 7 s, 19 to 49 ms, 2.59x, 2.54x |
| | 4.3 | 660, 695 | 11 s, 22 to 40 ms, 1.86x, 2.00x | 7 s, 23 to 45 ms, 1.96x, 1.91x |
| | 1.4 | 600, 790 | 12 s, 25 to 53 ms, 2.17x, 2.38x | 12 s, 27 to 55 ms, 2.04x, 2.30x |
| | 4.4 | 729, 749 | 11 s, 24 to 74 ms, 3.13x, 3.57x | 7 s, 23 to 49 ms, 2.13x, 1.96x |
| Priority and CPU steps of a demotion | 1.2 | 352, 445 | 7 s, 20 to 32 ms, 1.62x, 1.56x | 8 s, 21 to 32 ms, 1.51x, 1.46x |
| That; 16, 64; one attempt and one transfer of 256 KiB at a time | 1.3 | 446, 564 | 27 s, 28 to 35 ms, 1.26x, 1.33x | 23 s, 22 to 36 ms, 1.63x, 4.09x |
| 16, 64 | 2.1 | 350, 424 | 12 s, 25 to 30 ms, 1.23x, 1.29x | 10 s, 21 to 23 ms, 1.12x, 1.15x |
| | 3.2 | 437, 533 | 14 s, 20 to 27 ms, 1.36x, 1.51x | 18 s, 17 to 23 ms, 1.36x, 1.45x |
| | 3.4 | 825, 954 | 32 s, 20 to 29 ms, 1.47x, 1.95x | 35 s or more (the run ended), 16 to 25 ms, 1.57x, 2.00x |
| 16, 64; the balancer moves no leadership | 2.3 | 493, 531 | 20 s, 25 to 47 ms, 1.92x, 2.54x | 16 s, 23 to 26 ms, 1.14x, 1.16x |
| 32, 128; transfers of 256 KiB | 2.4 | 615, 762 | 53 s, 23 to 30 ms, 1.29x, 1.56x | 34 s, 26 to 28 ms, 1.10x, 1.16x |
| 32, 128 | 4.1 | 382, 435 | 21 s, 23 to 26 ms, 1.11x, 1.42x | 18 s, 16 to 18 ms, 1.09x, 1.16x |
| | 4.2 | 505, 618 | 30 s, 15 to 22 ms, 1.47x, 1.72x | 39 s, 18 to 24 ms, 1.28x, 1.56x |
| | 3.3 | 567, 700 | 34 s, 21 to 23 ms, 1.07x, 1.17x | 41 s, 18 to 26 ms, 1.43x, 1.54x |

- **The priority alone changes little**: the move was as fast as before, and its p99 is near that of the unchanged cycle before it. It ran once.
- **Charges of 32 and 128 KiB keep p99 over the event within 1.5x** in all eight events, where all twelve unchanged ones miss it. Four of the eight still
  have a 10 s window of 1.54 to 1.72x. A move takes three to six times as long, at 12 to 24 MB/s. I did not measure the two charges separately.
  A longer event also dilutes a fixed number of stalls, and the baseline alone varies from 15 to 29 ms, so single ratios are noisy.
- **Stalls of 100 to 240 ms remain**, and they decide the worst window. They occur without the balancer's leadership moves too, so I found no cost of a cold DRAM tier. Many
  coincide with the installation of a snapshot or the removal of a replica. Both flush the index without pacing, and the log writer of all shards waits for that flush.
  Others came 6 to 8 s after a drain began, perhaps from the compaction of those tables. I verified neither cause.
- A drain starts all its moves at once, whatever `cluster.max_moves_per_node` is, and each leader paces on its own.

The charges share a queue with those of demotions and compactions, so these slow down on a leader while it moves copies; I did not measure by how much, and it may be
a part of the gain. A product version must not pace a real repair, nor a holder that is short of space. It must also probe the source, because a draining node that dies is never marked down.

Commit f5c3c00 is such a version. It is not on main: its three conditions have no test and have not run on real machines or in chaos, a drain of 100 GB would take one to two
hours, and its effect on the gate of a wave is unknown. It is the next thing to measure for this target.

## Recall p99 on two cores

Ten 2-vCPU machines at 133 turns/s each had a recall p99 of 42 to 55 ms in the first 90 s, and 96 to 209 ms later, when segment compaction ran too.
In a 10 s sample of each machine, before compaction:

| Suspect | Measured |
|---|---|
| Waiting for a core | The threads of the runtime ran for 48-71% of the time, and waited in the run queue for 89-169%, in about 10,000 slices a second |
| Load of the machine, of 200% | 107-147%, of which 73-93 in the kernel; the tunnel took 23-26, and the host up to 15 more |
| Disk | 0.09-0.15 ms for each write request, 0.09-0.22 ms for each read |
| Retransmissions | At most 22 of 165,000 segments |
| UDP echo at a raised priority | Median 1.9-3.8 ms |

So a recall waits for cores, on each of the machines that it visits, and neither for the disk nor for lost packets. Our part is the number of wakeups: a turn costs 75 slices of the runtime and 24 disk
requests, because at this rate nothing is batched. I did not change that. A read could ask two followers instead of four, and appends to the other two could wait for the next tick.

## Status in the run on 300 machines

In two bursts of load, `status` reported 16 and 33 running nodes as unreachable. It now waits for up to 5 s in a large cluster.
The run has not been repeated with that change, or with the limit on concurrent uploads.

## A wave on 50 machines

Fifty nodes on 8-vCPU VMs with TLS, 40 archive VMs, 42 generators on 14 VMs, and a round trip of about 3 ms through a tunnel.
The VMs share their hosts, and their speeds differ by up to a factor of two. This is one run of commit `9842e17`, at 133 turns/s
a node. It had no error and no wrong answer. A ratio is over a plain TCP exchange of the same size in the same seconds.

```sh
tiermem-bench scale --endpoints ... --tcp-reference ... --slice $I/42 --run-name wave --groups 100000 --rate 6650 \
  --duration 170 --wave-size 200GB --wave-after 40 --window 5s --probes 4000 --json
```

The figures are from the 50 s in which 95% of the wave was archived, with over 1,100 reads of each file size.

| Figure | Measured | Target |
|---|---|---|
| Recall p50 | 2.0 times; 6.7 ms | 1.7; **missed** |
| Recall p99 | 1.4 times; 23 ms | 1.7 |
| Commit p50 | 3.5 times; 11 ms | 2.7; **missed** |
| Month-old p99, 16 KiB | 1.65 times; 25 ms | 1.7; 50 ms |
| Month-old p99, 256 KiB | 1.3 times; 50.2 ms | 1.5; 50 ms, **missed** |
| Month-old p99, 1 MiB | 1.31 times; 121 ms, where the exchange alone takes 92 ms | 1.3; 50 ms; **missed** |
| First read of a new client, p99 | 107 ms | 50 ms; **missed** |
| Recall p99 in the wave, over that before it | 1.22; 1.46 over the lowest 5 s window before it | 1.2; **missed** |
| Demotion for each node | 102 MB/s for 30 s; 77 MB/s with the start and the last shards | 139 MB/s; **missed**, so no row above is at the rate of the gate |
| A node killed after the wave | Longest recall 500 ms; 4 GB of warm copies rebuilt at 268 MB/s, with a recall p99 of 15 ms | 500 MB/s; **missed** |

`scale` first needed the month-old reads and the TCP exchanges of `wave`.

- The rehearsal on ten machines was wasted: I guessed 110 s for a preload of 40 GB, and it took 177 s, so most of the run had
  passed. One generator imports about 80 MB/s. Generators now agree on their start through a trace in the cluster (`--run-name`).
  In its last 5 s window, that rehearsal demoted 122 MB/s a node.
- Fifty nodes archived 24.7 to 26.3 GB in each of six 5 s windows. So the rate is a limit of each node, and not of the cluster or
  the archive. The busiest node used 2.1 of 8 cores. Two suspects remain: the floor of the scheduler, and the 96 MiB for uploads,
  since one connection through the tunnel carries only about 40 MB/s. A run on five machines with `scheduler.rate = "400 MB"` was meant to
  decide that. Its uploads began during the preload, probably as space relief, and peaked at 115 MB/s, so it decides nothing.
- The last tenth of the wave took as long as a third of it, presumably because shards have unequal shares.
- During the preload, three healthy nodes were evicted as slow (47 ms a copy against 2.6 ms), and 1.1 GB of warm copies moved.
  I do not know whether their VMs were slow or the detection was wrong.
- Recall p99 was 15 to 24 ms in the 5 s windows before the wave, 22 to 23 ms at its full rate, and 14 to 24 ms after it.
- I killed a node 20 s before the end, so only the rebuild of its warm copies ran under load. Its ten replicas and 0.9 GiB of
  fresh copies were replaced within 8 s after `failure_timeout`.

## Rows of earlier builds

The 10- and 300-machine rows of docs/reference/scaling.md are from 18a61f5 with the thread limit of 936c4ee. These are older, with the same method.
One core is saturated at this rate.

| Machines | Turns/s | Turns for each CPU second | Recall p50; p99 | Recall p99 with the wave |
|---|---|---|---|---|
| 50 with 2 cores | 6,666 | 192 (102% of 10 machines on that build) | 8.5 ms; 59 ms | 65 ms, with two machines destroyed |
| 10 with 1 core | 1,330 | 316 | 58 ms; 271 ms | 1,246 ms |
| 50 with 1 core | 6,577 | 325 (103%) | 65-76 ms; 344-369 ms | 590-640 ms |
