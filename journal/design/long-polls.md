# Long polls and the p99 of recalls

## Problem

At 2,000 turns/s, recall p99 [had risen](turn-cpu-time.md#on-an-idle-machine) from 2.7 to 3.5 ms. A node now serves that load on one thread, so
whatever stalls this thread stalls all its recalls, and its answers to the read rounds of other nodes.

A trace printed each poll of over 0.3 ms of CPU time, with its phases. These are the milliseconds a second that five nodes spent in polls of over 0.5 ms, in one run of 15 s
for each column on a busy machine:

| Phase | Before | With the apply thread |
|---|---|---|
| Applying commits | 68 | 4 |
| Applying entries with locations | 40 | 6 |
| Ticks, which search for the first unlocated payload of each replica | 40 | 8 |
| Index writes of followers | 36 | 22 |
| Socket and log writes | 25 | 20 |
| Relocations of compaction | 5 | not among the largest |
| **All polls of over 0.5 ms** | **256** | **93** |
| All polls of over 1 ms | 111 | 34 |

I had suspected compaction. The cause was the ordinary batches of the eight followers on a node, and ten scans in one tick.

## The apply thread

A follower now hands a snapshot and its batch to one more thread, which computes the changes and writes nothing. The event loop stores them if the replica still has
the same applied index and layers. It discards the job and applies the batch itself if the replica leads, if its members change, at a split, after any error, after a tick,
and with 1,024 unapplied commands. So no rule of splits, snapshots or halts had to change. A batch below 1 KiB stays on the loop.
The search of a tick runs on the same thread, and the next tick takes its result.

`turn --rate 2000 --groups 1500 --warmup 2 --duration 7`, with the servers on 8 vCPUs of an idle 32-vCPU EPYC VM. The variants of one binary alternated. Each cell has the median and the range.
No run had an error or a wrong answer. The unmerged commit 881451f9 has the switches, the trace and `measure_polls.sh`.

| Variant | Runs | Recall p99, ms | Recall p50, ms | Commit p99, ms | CPU us a turn | Kept |
|---|---|---|---|---|---|---|
| Before | 6 | 3.36 (3.16 to 6.18) | 0.92 | 5.6 | 1,460 | |
| Before, always on the pool | 3 | 2.98 (2.94 to 3.23) | 0.94 | 5.0 | 1,963 | No |
| [Prefault thread](#page-faults) | 6 | 3.56 (3.10 to 4.09) | 0.96 | 5.8 | 1,488 | Yes |
| Prefault thread, and a time slice of 0.3 ms for the request thread | 3 | 3.53 (3.53 to 3.91) | 0.94 | 5.9 | 1,475 | No |
| **Both threads** | 6 | **2.81 (2.75 to 3.09)** | 0.93 | 5.1 | 1,513 | Yes |
| Both, and the time slice | 3 | 3.14 (2.89 to 3.41) | 0.99 | 5.7 | 1,588 | No |
| The same, and a lower priority for the apply thread | 3 | 2.97 (2.82 to 3.33) | 0.98 | 5.7 | 1,593 | No |
| Both, the time slice, and at most 48 locations in an entry | 3 | 2.95 (2.88 to 2.95) | 0.93 | 5.1 | 1,543 | No |

The apply thread takes a fifth off the p99 for 2% more CPU time, where the pool needs 34% more. f5579644 was not in this run; its 2.73 ms are from another VM.

| Cost | Before | Both threads |
|---|---|---|
| Turns/s at saturation in the same run, with the time slice | 14,800; 13,649; 14,494 | 14,913; 14,658; 13,636 |
| CPU us a turn at 300 turns/s, in simultaneous clusters on a tmpfs | 3,766; 3,762; 3,207 | 3,843; 3,847; 3,355 |
| Cores of an empty `tiermem up`, in one simultaneous run on a busy machine | 0.015 | 0.014 |
| Its resident MiB | 401 | 467 |

On a machine with a load of 100 or more, the runs did not separate the variants. The lower priority had the two worst runs there, 15 and 17 ms, probably
because the preempted thread held a lock of the row table.

A simulated job ends within its call, so scenarios keep their timing. Six of 23 random seeds delay each job by 1 to 400 ms instead. No planted bug shows that those seeds would find a stale batch.

## Page faults

With the apply thread, polls of over 2 ms still took 21 ms a second, and a profile attributed as much to the faults of huge pages. Each took 1 to 5 ms in a VM that returns free memory to
its host. The heap grows for as long as the DRAM tier and the row cache fill. A thread now allocates 8 MiB from mimalloc, touches them and frees them.

`perf record -e page-faults -c 1 -d` counted the faults in the arenas of mimalloc, on five nodes in 11 s at 2,000 turns/s:

| Variant | Faults on the request threads | On the prefault threads |
|---|---|---|
| No prefault thread | 71; 76; 72 | |
| It takes a pass of over 1 ms for growth, and sleeps for up to 2 s | 11 | 102 |
| **It counts its own faults, and sleeps for up to 1 s** | 0; 5 | 102; 102 |

**That did not lower the median p99 on the idle VM,** which keeps its memory. Its first run, in new memory, had no prefault thread and the p99 of 6.18 ms.
The thread is kept for its count of stalls; a gain in p99 is not established. Without huge pages, polls of over 2 ms took 13 ms a second, but a turn took 1,645 to 1,940 us against 1,519 to 1,639.

## Cheaper allocation and apply: no gain

At saturation, 85% of the samples of an allocation were on the read of the next address in a freed block, and about half of those of `RowTable::write` on two cache misses.
Each row has the percent of the samples of the servers in three runs on a tmpfs. The unmerged commit bc70ecea has all three changes.

| Change | Symbols | Before | After |
|---|---|---|---|
| The thread cache keeps 127 addresses in an array, instead of a linked list | The thread cache | 3.3; 4.2; 4.3 | 1.9; 2.1; 2.1 |
| | With mimalloc, `memmove` and `memset` | 11.3; 15.6; 15.6 | 14.3; 16.1; 16.1 |
| An index write prefetches its rows | `RowTable::write` | 4.5; 5.8; 4.9 | 2.9; 3.2; 2.8 |
| | With `prefetch` | 5.8; 7.6; 6.4 | 6.1; 6.7; 5.7 |
| An entry with locations prefetches its rows | `get_or_load` and `prefetch` | 4.7; 6.2; 5.0 | 5.4; 5.6; 5.5 |

Each only moved the misses to another function, and none is kept. A review of the thread cache found no unsoundness: the layout selects the same class in every call, `realloc` keeps a
block only within its class, and after the destructor of a thread its blocks go to mimalloc.

## Why the targets of the request path are missed

The percent of the samples of the nodes, with both threads, on a disk and 8 vCPUs of a busy machine. Each column is one profile of 4 s, with 3,400 to 5,700 call stacks.

| Part | 300 turns/s | 2,000 turns/s | Saturation |
|---|---|---|---|
| Apply on five replicas, with all index writes | 12 | 14 | 25 |
| Collecting and applying locations | 3 | 4 | 7 |
| Segment and log I/O | 14 | 17 | 13 |
| Peer sockets and their encoding | 22 | 20 | 10 |
| Raft and the rest of the event loop | 10 | 7 | 5 |
| Client sockets, HTTP/2 and protobuf | 7 | 10 | 9 |
| Handlers, read plans and the DRAM tier | 6 | 7 | 11 |
| Compaction and other background threads | 5 | 4 | 7 |
| Parking and wake-ups | 7 | 5 | 2 |
| Not attributed, mostly inlined into tasks | 13 | 12 | 11 |
| Within all these, the kernel | 32 | 36 | 25 |

| Target | Measured | Cause |
|---|---|---|
| 24,000 turns/s at 320 us | 14,658 at 511 us | A turn must lose 37%. Even with no cost for apply and locations, it would lose 32%. Steps 4 and 5 of the design, a cheaper apply and cheaper read rounds, cannot reach that: Raft and all peer traffic, payloads included, are 15%. |
| At most PostgreSQL's CPU time at 300 turns/s, and 0.6 of it at 2,000 | 1.45 and 1.02 times, before these changes | Batches hold about one request. Peer messages, Raft and wake-ups take 39% and 32%, and apply takes 1.7 times as long at 2,000 turns/s as at saturation. |
| At most PostgreSQL's recall p50, 0.57 ms | 0.93 ms | A recall waits for a round trip to two peers, which PostgreSQL's primary omits. No variant above, the pool included, had a lower median, so long polls are not the cause. The round trip itself was not timed. |
| 70 KiB of device writes a turn | 114 to 134 KiB in runs of 5 to 16 s; 66 at saturation | Three copies in whole blocks and the log [take 68 KiB](attached-payloads.md#what-remains), and zeros precede small batches until files are reused. Nothing was tried; this device cannot write zeros by itself. |
| 20 cores serve twice what 8 do | 1.2 to 1.4 times, before these changes | Probably the host; see below. |

Two clusters that share nothing scale no better than one. Turns/s on a tmpfs, with builds on the other vCPUs; 20 vCPUs were not available for this comparison:

| Servers | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One cluster on 5 vCPUs | 9,863 | 8,059 | 8,163 |
| One cluster on 10 | 15,658 | 15,236 | 11,348 |
| Two simultaneous clusters on 5 each, in all | 15,643 | 13,336 | 11,432 |

Only a design with less work would meet the first target: voters without payloads that do not apply, or no index rows for unlocated payloads, together with fewer copies.
