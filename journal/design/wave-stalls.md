# What slow commits wait for in a wave

## Problem

In a wave, commit p99 rose from 15 ms to about 120 ms, and recall p99 by up to 2.5 times. With the archive on a tmpfs neither did. The candidates were
the bandwidth of the disk, the journal of the file system, and discards.

All figures are from 32-vCPU AMD EPYC VMs with one virtio disk and ext4 with `discard`. **Each row is one run.** No run had an error or a wrong answer.

## The disk

The file system has no journal, so that was a wrong guess. The device has no FUA, and a request waits for those that were queued before it. A sync consists
of up to three dependent requests: the data, the inode and a flush. A commit makes two rounds of them and first waits for the running batch, while a recall makes one.
That is why the same stall costs a commit several times as much.

Ten fio jobs with 2,500 synced writes of 16 KiB a second, and one with 1,500 reads, on a VM that also ran builds:

| Beside | Sync p99, ms | Read p99, ms |
|---|---|---|
| Nothing (four runs) | 0.4 to 3.4 | 0.2 to 1.3 |
| New files at 160 MB/s, in writes of 256 KiB (three runs) | 2.0 to 3.9 | 0.4 to 1.7 |
| In writes of 64 KiB | 1.1 | 0.5 |
| In writes of 256 KiB, and each file read back through the page cache | **9.9** | 2.7 |
| The same, read back unpaced with `O_DIRECT` | 6.1 | 2.4 |
| Deletion at 300 MB/s, in steps of 512 KiB; 2 MiB; 16 MiB | 0.8; 1.0; 1.9 | 0.4; 0.7; 1.3 |

## A trace

`perf record` of `block:block_bio_queue` and of the sync calls of the servers, in a wave of 2.5 GB on that busy VM. The table has the mean KiB that were queued from
5 ms before to 1 ms after the start of a log sync.

| Period | Source | Slowest 1% of the syncs | Faster half | Largest request |
|---|---|---|---|---|
| Wave | Read-ahead of the archive, for the read-back of packs | **1,335** | 146 | 8 MiB |
| Wave | Writes of the archive | 427 | 549 | 256 KiB |
| Wave | Reads of the demotion | 370 | 574 | 256 KiB |
| Wave | Segment writes of commits, with their padding | 909 | 805 | 1 MiB |
| Reclamation | Paced discards | 3,859 | 3,354 | 2 MiB |
| Quiet | Discards on foreground threads; by the code, the truncation of a reused file when its segment closes | **2,398** | Under 8 | 37 MiB |

The paced traffic does not distinguish slow syncs from fast ones. The two sources that bypassed the scheduler do.

## Each cause by itself

`wave --wave-size 4GB --wave-percent 100 --groups 10000 --rate 2500 --warmup 8 --quiet 10` on an idle VM. Each row adds to the previous one.

| | Recall p99, quiet and wave | Commit p99, quiet and wave | MB/s |
|---|---|---|---|
| Before | 5.4, 10.4 ms | 17, 49 ms | 161 |
| No read-back ([kept](upload-requests.md)) | 3.7, 5.6 ms | 10, 16 ms | 164 |
| A fixed rate of 165 MB instead of 225 | 5.8, 5.2 ms | 15, 16 ms | 123 |
| Reads and archive writes of 64 KiB | 5.1, 7.3 ms | 14, 20 ms | 117 |
| 20 server CPUs instead of 8 | 3.0, 3.4 ms | 10, 14 ms | 120 |

- The read-back was the largest cause.
- Smaller requests won in fio and lost here. The turns alone keep 6 of the 8 CPUs busy, so wakeups cost more than queueing at the disk. Requests stay at 256 KiB.
- While files were deleted at 680 MB/s, commit p99 was 17 to 35 ms in the second row. At 500 MB/s it was 12 to 25 ms in the third. Deletion now runs at 2.25 times the rate instead of 3.
- The first quiet period of the third row had a stall with a commit p99 of 262 ms, without any wave. The table has its second one.

## The scheduler

Syncs of the Raft log are now a class of foreground latency, and the rate rises above its floor only while they and the segment writes stay within 1.3 times their baseline, instead of 2.

The floor itself cannot give way for long, because of the gate. So each budget defers its work while the last few foreground operations are slower than 1.3 times their median,
and then catches up at twice the rate. The tolerated slowdown grows with the lag, which therefore stays below 1 s (`scheduler/pacer.rs`). The reference includes the background work, so it needs no quiet period.
In a unit test with bursts in 20% of the time, at most 2% of the chunks fall into them.

`wave --wave-percent 50 --rate 2500`, with these changes and before the next one:

| | Recall p99, quiet and wave | Ratio | Worst window | Commit p99, quiet and wave | Month-old p99 | MB/s |
|---|---|---|---|---|---|---|
| Feedback, with deferrals | 7.3, 10.0 ms | 1.37 | 2.1 | 16, 90 ms | 11.7 ms | 156 |
| The same, with nice 10 and `SCHED_BATCH` for the archive and the background and index threads (not kept) | 6.4, 12.3 ms | 1.92 | 32 | 14, 130 ms | 11.0 ms | 137 |
| Fixed, without deferrals | 7.6, 9.1 ms | 1.21 | 2.3 | 17, 138 ms | 10.8 ms | 158 |

**These runs show no gain from the deferrals.** In the first and third, most 2 s steps of the wave had a commit p99 of 12 to 22 ms and a recall p99 of 4 to 9 ms, as the quiet periods do.
One episode of 2 to 6 s, about 20 s into the wave, set the p99. In the second run that episode lasted 30 s, and the disk wrote 400 MB/s instead of 520. Its cause is not known.
A limit on the sustained writes of the host would fit, but the guest cannot show that.

## The order of a wave

The same runs showed that the disk wrote 520 MB/s in the wave and 250 MB/s before it, although the archive took only 180. Groups were uploaded in key order, so no segment emptied before the end,
and compaction waits during a wave. Commits thus had no file to reuse, and padded new ones with zeros. A shard now sorts up to 1 GiB of due groups by their version, which is the order of their segments.
Up to 64 MiB it keeps the key order, in which the groups of a namespace share a pack.

One full run with that order, and one of 4 GB with `--scheduler off`:

| Scheduler | Recall p99, quiet and wave | Ratio | Commit p99, quiet and wave | Month-old p99 | MB/s | Disk writes in the wave | Cost gate after |
|---|---|---|---|---|---|---|---|
| Feedback | 7.2, 1,250 ms | 175 | 17, 700 ms | 1,061 ms | 144 | 361 MB/s, from 465 | 15 s, from 35 |
| Off | 6.9, 293 ms | 42 | 18, 600 ms | 245 ms | 269 | 434 MB/s | Not within its 12 s |

**The full run had one stall of 2.4 s, about 38 s into the wave, and its cause is not known.** Its other 10 s windows had ratios of 0.91 to 1.43, and its median recall took 1.8 ms, as before the wave.
Without the scheduler, the whole wave was slow, with a median of 8.3 ms. The new order puts discards into the wave, so it is a suspect. But earlier runs had stalls of 260 and 350 ms in quiet periods,
without any discard. The logs of the nodes were not kept.

## What remains

1. Explain the stalls: keep the logs, and run a process with one synced write every 10 ms beside the benchmark, which tells the device from the nodes. Repeat with the key order.
2. The truncation of a reused segment file and the deletion of index tables still free their blocks in one request.
3. Index flushes and compactions still wait for the scheduler at most 10 ms a step, and not at all under a backlog.
4. 5,000 turns/s, a killed node and a capped disk were not measured.
