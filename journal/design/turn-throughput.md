# Turn throughput

## Problem

The target is 300 us of server CPU for a turn. The first run took 2,227 us, at 2,182 turns/s, on an
8-vCPU VM that the five nodes shared with the load generator.

## What a turn costs

Counted from the code, for one recall and one commit without batching:

| Item | Count |
|---|---|
| Payload bytes written | 3 x 14 KiB, in two segments on each holder (short-lived and long-lived) |
| Raft log | 5 entries |
| fsyncs | 6 for payloads and 5 for the log |
| Peer messages | 8 for the read round, 4 for the payloads, 8 for the entry |
| Applies | 5, each with about 13 point reads and 18 writes of the index |
| gRPC calls | 2 |

The disk allows about 30,000 turns/s at 50 KiB. We write 64 KiB, so the bytes are on target. The CPU
is the limit. `perf` with call graphs, one worker thread for each node:

| Share | Where |
|---|---|
| 26% | Apply; 14% is index point reads and 10% the skip list of the memtable alone |
| 19% | `fdatasync` and `pwrite` |
| 14% | Context switches, which are expensive in a VM; partly inside the rows above |
| 11% | gRPC handlers and HTTP/2 |
| 6% | TCP sends |
| 5% | Flushes of the index |

No single item is large. At 1,200 turns/s a turn costs 4,000 us, and at 512 clients 1,200 us, so most
of the cost is per batch, not per turn: with five nodes, ten shards and two open segments, nearly every
batch holds one or two items.

## Attempts

One binary with a switch for each change; `turn --groups 3000 --duration 6s`, 128 clients, one run of
each on five 8-vCPU VMs. The VMs differ by a factor of two and drift, so only signs that repeat count.

| Change | Turns/s on the five VMs | Median gain | Kept |
|---|---|---|---|
| None | 3292, 2034, 2460, 1416, 2790 | | |
| Hash table in front of the memtable | 3086, 2169, 2680, 1591, 2883 | 7% | Yes |
| At least 1 ms between shared fsyncs | 3672, 2375, 2944, 1452, 2867 | 12% | No |
| At least 2 ms between shared fsyncs | 3998, 2680, 2769, 1643, 2788 | 16% | Yes |
| Followers apply up to 32 commands together | 3308, 2518, 2841, 1668, 2884 | 15% | Yes |
| Read rounds go to two peers instead of four | 3252, 2313, 2615, 1483, 2578 | 5% | No |
| All four, with 2 ms | 3313, 2698, 3336, 1516, 3404 | 22% | |
| The same with 512 clients | 4261, 4598, 5188, 2596, 4884 | | |

I expected most from the smaller read round, since it removes a fifth of all messages. But a read then
waits for the slower of two peers instead of the second of four. At 1,200 turns/s, recall p99 rose on
all five VMs (24 to 29, 22 to 27, 24 to 27, 74 to 78 and 21 to 31 ms). Recall p99 matters more, so it
is reverted; commit 4a5cbe1 has the code.

Two guesses without code, on one VM: one worker thread for each node instead of two gave 2,760 against
2,810 turns/s, and turning off the page purging of mimalloc gave 2,971. Neither is clearly beyond the
noise.

## Against the baseline and the peers

The default `turn` on an idle 32-vCPU VM, alternating with [the baseline](baseline.md): 4,852, 4,357 and
4,664 turns/s at commit 8c33e26, against 3,669, 3,798 and 3,698. The medians differ by 26%, and the
ranges do not overlap. That commit also has the other changes since the baseline. In the third run,
PostgreSQL reached 4,226 and Valkey 7,146. Twice the best peer is thus about three times today's rate,
which small changes like these will not reach.

## What I meant to try next

1. One fsync for payloads and log: small payloads inside the entry, or the log inside the segments.
2. An apply that touches fewer rows: keep file reference counts in memory and write them at a flush.
   Five applies alone take more than the whole budget.
3. io_uring from the event loop, in place of the blocking pool and the log thread, which cost two
   wake-ups for each batch.

## Second pass: batch every stage

The plan above was half right. [Apply](apply-cost.md) went from 107 to 21 us. Nothing else was a single
large item: with frame pointers, the profile of the remainder was 13% HTTP/2, 18% disk threads and their
wake-ups, 11% the calls that write copies, 6% socket calls. The working guess became that the CPU time
goes into cold caches and context switches, so that a stage gets cheaper by running for several turns in
a row, not by fewer instructions. The measurements bear that out: the same binary takes 566 us a turn
with 256 clients, 400 with 512 and 346 with 1,024.

The development machine was useless for this (1,800 to 3,000 us a turn for one binary, beside other
builds). All figures here are from an otherwise idle 32-vCPU EPYC VM with the servers on 8 vCPUs. Its speed
also drifts by 20% within minutes, so each cell lists its three runs in order; compare by column.

### One stream instead of unary calls

`turn --concurrency 256`, 10 s, with `perf` attached, dbdd393 against 0a08a65:

| | Turns/s | Server CPU us | Client CPU us |
|---|---|---|---|
| Unary | 5,960, 5,936, 6,290 | 1,187, 1,130, 1,081 | 279, 255, 252 |
| Stream | 5,318, 7,138, 5,146 | 1,025, 966, 1,029 | 124, 137, 127 |

The stream saves 9% of the server's and half of the client's CPU time. Its median rate was lower; in
those two runs the CPUs were partly idle and commit p99 was 100 ms, which I read as a slow disk but did
not show. One task runs all calls of a stream, so calls that arrive together stay together. Reads above
1 MiB or from the archive leave the stream, at the price of a second round trip, so that they block nobody.

### Switches, one at a time

`--groups 3000 --duration 4s --concurrency 256`, after the stream and the first index change:

| Change | Turns/s | CPU us | Kept |
|---|---|---|---|
| None | 6,642, 8,178, 8,498 | 953, 783, 768 | |
| Commits of a shard share their calls to the holders | 7,409, 9,033, 8,878 | 849, 702, 728 | Yes |
| A connection yields once before it writes | 7,248, 8,208, 8,908 | 872, 785, 740 | Yes |
| Fixed holders instead of random ones | 6,817, 9,130, 8,808 | 933, 714, 753 | Yes, rotating every 250 ms |
| One segment for all small payloads | 7,523, 8,839, 9,651 | 844, 744, 697 | No |
| Five shards instead of ten | 7,843, 8,825, 9,272 | 805, 740, 714 | No |
| One segment batch in flight instead of two | 6,601, 7,969, 8,744 | 974, 806, 769 | No |
| One worker thread instead of two | 6,452, 8,062, 8,000 | 874, 703, 714 | No |
| The event loop sleeps 1 ms after each round | 6,710, 8,347, 8,103 | 923, 754, 801 | No |
| The first four, and one batch in flight | 9,631, 10,575, 11,169 | 649, 615, 590 | |

Five 8-vCPU VMs gave the same signs for the shared calls and the one segment (4 or 5 of 5); the rest was inside their noise.

- One segment wins 8 to 14% in a 4 s run, which never compacts. Later every trace record would be copied and
  relocated on three holders. I did not measure that cost, so two segments stay on reasoning alone.
- Five shards gain nothing at 512 clients (next table), and ten balance better.
- I expected a single worker thread to win clearly, since it has no cross-core wake-ups. It saves 8% of the
  CPU time, but five threads cannot use eight cores.

### Pacing by rate

The old rule waited 2 ms after any batch with two writes, which also delayed a lone LangGraph agent. The
new one waits 1 ms for each 2,000 writes a second, up to 3 ms, and not at all below that. With the kept
changes above and the smaller rows:

| Clients and variant | Turns/s | CPU us | Recall p99 ms |
|---|---|---|---|
| 256, no pacing | 10,511, 10,530, 11,880 | 612, 599, 530 | 17, 17, 16 |
| 256, up to 3 ms (kept) | 11,287, 11,444, 13,582 | 579, 566, 470 | 13, 13, 10 |
| 256, twice as steep, up to 6 ms | 11,285, 11,574, 11,801 | 564, 528, 526 | 10, 10, 9 |
| 512 | 15,289, 16,768, 17,307 | 438, 400, 391 | 20, 18, 19 |
| 512, three worker threads | 15,175, 16,786, 15,679 | 437, 400, 432 | 25, 22, 22 |
| 512, five shards | 16,776, 16,739, 16,624 | 396, 408, 403 | 20, 18, 21 |
| 1,024 | 17,648, 20,794, 21,013 | 392, 346, 337 | 40, 33, 32 |

These are 4 s runs on 3,000 groups, which fit into DRAM and never compact. The real workload of 20,000
groups gave 10,806, 8,628 and 10,440 at 512 clients in the same sitting, with `perf` attached.

## Overload

Without a limit, calls queue until each is served just as it expires. Rejecting alone is not enough
either: an open loop at twice the capacity builds a backlog of ten seconds, and its retries would cost the
node more than the work (computed, not measured). So there are two limits. A client keeps 256 calls in flight
for each node and queues the rest where they cost the server nothing, and does not send a call that has less
than a tenth of its timeout left. A node admits 512 slots, and beyond that only tenants below an equal share.
Reads that wait for the archive hold neither, or an archive outage would stop commits.

## Against tuned peers

docs/reference/benchmarks.md has the runs. Two things that I believed were wrong.

- **The bar is twice as high as I thought.** Valkey's 7,146 turns/s was limited by its 128 clients. With 1,024 clients
  and 8 shards it does 14,638, and may do more. Twice that is the limit of the disk, so on this machine the target
  needs the whole roofline. We went from 0.65x an untuned Valkey to 0.77x a tuned one, and 0.57x over five minutes.
- **The short runs flattered us.** 21,000 turns/s on 3,000 groups became 11,246 on the real 20,000, and 8,295 over
  five minutes at 799 us a turn. In the 15 s runs the CPUs were partly idle (7,921 x 614 us is 4.9 of 8 cores) and
  commit p99 was over 100 ms, which points at the disk; I did not isolate it. In the long run they are busy (6.6).

Commit f193c53 has the switches of the second table. The stream, shared calls and pacing are on main.

I suspected DRAM misses for the gap between 3,000 and 20,000 groups. One run each at 43bb6cb with 1,024 clients says
mostly not: 16,072 turns/s (446 us, commit p99 82 ms) on 3,000 groups, 9,041 (567 us, 346 ms) on 20,000, and 9,817
(498 us, 242 ms) on 20,000 with 2 GiB of DRAM. The next thing to look at is what the disk does after the preload of
9 GB: the compaction and deletion of its segments, and the host's own write-back.

## Third pass: what a long run adds

The suspicion about the disk was wrong. A 130 s run with the device's counters beside it showed the cause of the decay: disk
reads rose from 1,100 to 17,000 a second while the turns fell by 30%, and a profile at 30 s and one at 120 s had little
in common. Three costs grow with time, and a 4 s run has none of them.

1. **Old trace records filled DRAM.** Commits write through, and a group lost its own copies only beyond a quarter of the
   tier. After a minute the busy groups held tens of megabytes that nobody read, and evicted whole groups that were in
   use. Each miss cost seven reads and a promotion: about 25% of the CPU time at 120 s. My earlier test with 2 GiB of DRAM
   missed this because it lasted 15 s.
2. **Segment compaction scanned dead payloads.** The directory of a segment of state pages names about 3,000 groups, 95% of
   whose payloads are overwritten (computed), and the leader scanned the version log of each. That was 8% of the CPU time,
   with more scans a second than turns.
3. **Every fourth index flush rewrote the first level**, up to 128 MiB, however few rows had changed: 6% of the CPU time
   in one 5 s sample and 20% in another, since the five nodes compact in step.

One binary with switches (2cbe7ff), 1,024 clients, the window from 40 to 70 s, on an idle 32-vCPU VM; one run each:

| Change | Turns/s | CPU us | Kept |
|---|---|---|---|
| None | 10,523 | 687 | |
| A growing group drops its unused copies | 12,545 | 574 | Yes |
| Compaction skips the payloads that recent commits dropped | 10,781 | 639 | Yes |
| A flush every 15 s, and eight tables in level 0 | 10,319 | 710 | Yes |
| All three | 13,726 | 508 | |

The third shows no gain by itself in this window, which holds only one or two compactions. I kept it on the profiles (flush
and compaction took 10% and 23% before, and 7% after) and on arithmetic: an index with a trickle of writes now rewrites its
first level every 120 s instead of every 20 s. It costs up to four more runs in a scan, and a longer replay at a restart.

For the first I considered a flag for trace records, and a plain LRU over copies. The flag misses write-only blobs. With
plain LRU the tier settles where the rarest groups still miss. The sweep drops a copy that went unused while its group grew by
a quarter, if it is also older than a quarter of the age of the oldest group. My first version began at 7/8 of the
capacity; its unit test showed that groups outgrow that headroom between two sweeps, so it begins at 3/4.

Huge pages were another wrong guess: mimalloc already asks for them, and forcing them for the large blocks too gave 8,717
against 8,792 turns/s.

### Latency at 2,000 turns/s

This is the load of `wave`. It took 5.2 of 8 vCPUs, with 50 context switches a turn and 7,000 device flushes a second;
fsyncs and their wake-ups were over 40% of the profile. Same binary, `--rate 2000 --groups 3000`, two runs of 8 s:

| Change | CPU us | Recall p99 ms | Commit p50, p99 ms | Kept |
|---|---|---|---|---|
| None | 2,730, 2,692 | 4.0, 3.8 | 5.8, 11.0; 6.0, 11.7 | |
| Pacing three times as steep | 2,351, 2,274 | 3.2, 3.0 | 8.3, 11.7; 8.2, 11.8 | Yes |
| Each follower applies at its own deadline, not all at the tick | 2,598, 2,772 | 2.8, 3.4 | 5.2, 8.7; 5.8, 10.4 | Yes |
| One worker thread | 2,172, 2,196 | 3.5, 3.4 | 5.6, 10.5; 5.7, 10.6 | No: it halves the peak of a node |

The steeper pacing trades 2.4 ms of median commit time for recall p99. On main it counts commits, not payloads, so that a lone
agent with many small values does not wait.

At saturation, follower batches of 256 gave 10,631 turns/s, three workers 9,018 and pacing up to 6 ms 8,552, against 14,384
just before. They are inconclusive: in the last two the CPUs were half idle and the median commit took over 100 ms, after the
VM had written about 300 GB. None is kept.

### What is left

At 14,000 turns/s and 500 us: apply 27% (five replicas, bound by cache misses), HTTP/2 and protobuf 11%, peer sockets and frames
12%, disk threads and wake-ups 14%, index flush and compaction 7%, segment compaction 6%. Allocation, inside all of these, is 14%.
No caller of the allocator or of a copy is above 1%. Twice Valkey needs 270 us, which is less than Valkey takes with three replicas and no
index. By estimate, the change with the most to gain is to let two of the five voters keep only the log.

## Final runs

Idle 32-vCPU VMs on shared hosts, with the servers on 8 vCPUs; docs/reference/benchmarks.md has the latencies. No run had a wrong answer.
Alternating runs of `turn --concurrency 1024`, in order:

| Commit | Turns/s | CPU us | Commit p50 ms | Device KiB |
|---|---|---|---|---|
| `baseline` | 6,911; 7,052; 7,475 | 1,045; 1,079; 969 | 101; 82; 88 | 63; 65; 63 |
| 016d951 | 15,585; 11,786; 10,357 | 456; 525; 471 | 34; 53; 82 | 57; 57; 57 |

The new commit slowed with each run, and its servers used 7.1, 6.2 and 4.9 vCPUs. That resembles the throttled disk seen
before, but the disk was not measured. `baseline` is bound by the CPUs and did not slow.

Commit 7e6097b on a second VM, in order:

| Run | Written before | tiermem | PostgreSQL | Valkey |
|---|---|---|---|---|
| `--concurrency 1 --groups 500` | 1 GB | 300 | | |
| `--rate 3000` | | 2,989, at 1,910 us | | |
| `--peers`, 15 s | 16 GB | 13,871 | 4,130 | 14,090 |
| `--peers --duration 300s --valkey-duration 30s` | 100 GB | 12,250 | Invalid | Not reached |
| `--peers`, 15 s | 489 GB | 13,758 | 3,578 | 11,347 |

In the long run tiermem took the free space from 78 to 11 GB, without an error. PostgreSQL took it to under 1 GB near the end of
its window and then closed its connections: 38,183 errors, and the final verification failed. The command stops at the first
failed peer, so Valkey did not run. The report shows 2,014 turns/s for PostgreSQL, commit p99 of 131 ms, 204 KiB a turn and a
ratio of 6.08. That ratio does not count, because the window includes the outage. A long comparison needs a larger disk.

To replace the missing Valkey run, c186a3c ran `--peers=valkey --duration 30s` on a third VM: 10,947 turns/s against 9,936. Both
were slower than before and left over 2 of the 8 vCPUs idle, with median commits of 64 and 71 ms, although that disk was unused.

At `--rate 3000`, recall p99 was 11 ms and commit p99 24 ms, against 6.7 and 19 ms at c6c9038. The lone client did 300 turns/s
against 327. Each is one run on a different VM, so a regression is neither shown nor excluded; the steeper pacing was expected
to add about 2 ms to the median commit under load.

With `max_wal_size` halved to 8 GB, the long comparison fits (93daa6e, one run): tiermem 12,869, PostgreSQL 2,087, and Valkey 8,169 over 30 s.
That is 6.16 and 1.58 times, and I do not count the first as the target met. Both peers ran after hundreds of gigabytes of writes with most of their
cores idle, and Valkey reached only 58% of its best run. PostgreSQL also pays for more checkpoints, although it wrote 204 KiB a turn with 16 GB too.
A fair long comparison would give each system a fresh, larger disk.
