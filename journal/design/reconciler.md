# One reconciler, and the cost of an idle node

## Problem

Each led shard ran about 20 loops, and most read its index five times a second. With 1,000 shards on five nodes, an idle
node used 27% of a core of a 2-vCPU VM. An unrepairable pack made its shard scan all groups, and begin an attempt, every second.

`perf` showed index seeks first, and then the Raft tick, which visited every replica 20 times a second. `strace` showed why a
small cluster never slowed down: the control group was never idle, and in five nodes it includes every node.

## Options

| Option | Verdict |
|---|---|
| Longer intervals for the loops | The cost still grows with the shards, and every reaction gets slower. |
| One pure function from an observation of a shard to its tasks | The observation would repeat the first reads of every task. |
| **Task functions that return a report, and a pure queue** | Chosen. The report is done, failed, blocked or a deadline. |

- **One concurrency limit for each task.** A shared one can deadlock, because an erasure waits for compactions.
- **Blocked work has a fingerprint** of the work and the holders. A plain backoff of five minutes would delay the repair of the next
  damaged file. A backoff that each entry resets never grows, because the failing attempt writes entries itself. So events still start
  a blocked task, which compares the fingerprint and returns. A repair also remembers the groups of its last scan.
- **A busy shard computes no deadline.** Many deleted rows can precede the first live row of an index by time, and its tasks run five times a second anyway.
- **Two timers remain.** The silence of a peer is no event, so one observer for each node compares the holders once a second.
  Each task also runs every five minutes. That bounds the delay from a missing trigger. I had missed one: the garbage of other
  shards in a shared pack causes no event, and now has a deadline.

## Measurements

Five nodes and the archive service on one machine, with one pack, from 25 to 45 s after the last request. CPU time and wake-ups are
from `/proc/PID/task/*/schedstat`. In that period a node still probes the archive once a second, and later every 9 s.

| Build | Machine | 10 shards, all processes | Their wake-ups a second | 1,000 shards, one node |
|---|---|---|---|---|
| Before | Three 2-vCPU VMs | 0.109 cores (0.080 to 0.122) | 1,120 | 27% (26 to 31) |
| The reconciler; an idle control group; idle replicas and loops skipped | The same kind | 0.032 (0.030 to 0.038) | 410 | 3.1% (2.6 to 3.6) |
| Before | A loaded 32-core machine, once | 0.137 | 1,020 | 33% |
| As in the second row | The same | 0.033 | 360 | 2.9% |
| Also half the idle heartbeats, rarer peer probes and connection ticks, cached counts for the status, and one runtime thread | The same, with more load | 0.027 | 180 | 1.8% |

I did not measure the changes within a row separately. The small cluster uses 80 to 150 us for each wake-up, so it depends
mostly on their number. Most of what 1,000 shards add is Raft heartbeats, which miss the CPU caches. Stopping them would need a
failure detector between nodes that wakes the groups.

The price of the slower clock: a group that nobody uses notices a dead leader after 7 to 13 s. A request, a status call or a failed
heartbeat to the control leader wakes it at once.

## Components

`Engine` had `impl` blocks in over 30 files, and each task could reach the state of all others. It is now the shared context, in two files. Seventeen components own their state and receive
those that they call; `components.rs` creates them, and their dependencies have no cycle. Free functions would have moved the methods but left the state shared. The price is `self.engine.` before each shared handle.
The queues between tasks remain in `Engine`.
