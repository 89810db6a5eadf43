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

[The manual](../docs/scaling.md#machines) has the figures. With the changes above, the two destroyed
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

## What I would do next

Find the memory growth. Then cut the messages of a turn: a read could ask two followers instead of four,
and appends to the other two could wait for the next tick. After a restart, a node also asks every shard
of the cluster to release its old segments, which is the one cost left that grows with shards times nodes.
