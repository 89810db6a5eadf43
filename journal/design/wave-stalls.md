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

## The stalls are those of the device

Commit f95022b3 runs a wave beside separate processes that make a synced write, a direct read and a sleep every 10 ms, and beside a block trace. Commit 330f56f2 repeated that
on another VM. Seven runs had no warning in any node log, and at most 13 MiB of dirty pages.

| Episode | Period | Slowest sync; read; timer delay of the probes | Written in it; 2 s before | Discarded in it |
|---|---|---|---|---|
| 0.26 s | Quiet | 129; 154; 2 ms | 228; 314 MB/s | 0 |
| 0.19 s | Reclamation | 128; 120; 3 ms | 112; 230 MB/s | 160 MB/s |
| 1.38 s | Wave, at a third of its rate | 279; 321; 8 ms | 267; 286 MB/s | 0 |
| 0.65 s | The same | 116; 80; 4 ms | 475; 285 MB/s | 0 |
| 0.37 s | Wave, at half of its rate | 102; 75; 3 ms | 359; 350 MB/s | 0 |

- A process outside the nodes waits as long as they do, while the CPUs have idle time and timers are punctual. So no lock or event loop is the cause.
- In the two traced episodes no request was large, and none was a slow discard. The device paused for 3 to 8 ms before ordinary reads and writes, again and again, and its queue filled.
- They occur without a wave, without discards and at falling traffic. I infer that the host slows the device. The guest cannot show why.
- The stall of 2.4 s did not recur, so its cause is inferred from these shorter ones.

fio alone, at 500 MiB/s in writes of 256 KiB, on the first VM:

| Writes go to | Sync p99; read p99 of the probes |
|---|---|
| Blocks that were written before | 1.5; 0.9 ms |
| New blocks | 9.7; 4.9 ms |
| New files of 64 MiB, each deleted at once | 46; 37 ms. One such discard took 60 to 72 ms. |

So a new block costs the host much more than an overwrite, and any unpaced deletion is a stall. At 5,000 turns/s the second VM's disk was saturated before the wave, at 470 MB/s:
the probe's read p99 was 37 ms, and recall p99 1.9 s.

## Every deletion is paced

- The unused end of a reused file, the spare files of an erasure and replaced index tables now shrink in steps too. Steps have 1 MiB instead of 2.
- lsm-tree unlinks its tables itself. The index keeps a descriptor of each, and shrinks the file once its last name and reader are gone.
- A file that awaits its deletion can be reused. During uploads it waits up to 60 s for that, within 4 GiB. It counts as used space, so the cost gate sees it. A longer wave gains only the reuse.
- Scrubs, erasure and the planning of compactions moved to the background thread.

Their separate gains in a wave were not measured. Index backlogs still bypass the scheduler, which bounds memory and read amplification; no episode had one as a visible cause.

## Each factor by itself

Runs differ more than the factors do. So commit 330f56f2 switches each factor on or off every 500 ms, by a hash of the time, and compares the recalls of both halves. It omits
intervals with a recall over 60 ms. That build had the one-round commit, and used one thread for each node up to 85% of its time. Each pair is the recall p99 of one run in ms, without and with the factor.

| Factor | In the wave | After the last upload |
|---|---|---|
| Uploads pause | 9.0, 9.0; 10.8, 8.3 on a slow disk | |
| The reads of the demotion pause | 8.8, 9.1; 11.0, 8.4 on a slow disk | |
| Deletion pauses | | 10.1, 10.6; 6.9, 7.4 |
| Location changes pause, and with them compaction | 8.8, 9.3; 10.3, 9.2 | **11.2, 8.8; 8.3, 6.3** |
| Request threads have time slices of 0.3 ms (not kept) | 9.4, 8.6; 9.0, 9.1 | 10.6, 10.0; 12.2, 9.0 |
| Background threads and the archive have nice 5 and slices of 20 ms (not kept) | 9.2, 8.7; 9.0, 9.1 | 11.1, 9.1; 9.6, 11.7 |

The noise is large: in two waves with almost no deletion, pausing it gave 8.7, 9.2 and 8.4, 11.5. Only compaction also moved the p90, from 6.6 to 4.4 and from 4.5 to 3.3 ms.
On a healthy disk the uploads cost nothing measurable. In a profile they take 0.6 of the 8 vCPUs, the archive included, with no function above 0.04, so I left their copies and checksums alone.

## Two errors of the controller

- **A stall became the baseline.** It covers the last 1.6 s. After the episode in a quiet period, one wave ran at 267 MB/s with a commit p99 of 38 ms, against 161 and 166 MB/s with 16 and 18 ms.
  A threshold above 1.25 times its median of 30 s is now replaced by that median. In a model, the rate then stays at its floor of 50 MiB/s instead of rising to 357.
- **A quota with short stalls went unnoticed.** With disks capped at 42 MiB/s, recall p99 doubled. In periods of 100 ms, a stall reaches 40 ms only at 1.7 times the quota. Now 10 ms count, if
  background requests have them too while most stay fast, and the limit then derives from the measured traffic. In a model of 120 s, 0.3% of the reads take over 10 ms instead of 2.1%, at 68% of the quota instead of 61%.

## Full runs

Commit 8eb59961, on a third VM; `docs/reference/benchmarks.md` has the table. Ratios were 1.51, 1.23 and 1.01, at 120, 107 and 164 MB/s. The two failed runs each had a device stall of over 100 ms in the wave.
Between them, f5579644 ran one wave of 4 GB with short quiet periods: recall p99 19.2 ms, commit p99 241 ms, 86 MB/s.

- **The wave does slow this disk.** The probe's read p99 was 5.5 to 9.5 ms in the waves and 0.9 to 4.6 ms outside them, and both long stalls fell into waves. The archive writes only new blocks, which fio showed to be expensive.
  That probably explains the commit ratios of 3.3 to 7.2. On the first VM, where that p99 stayed near 2 ms, they were 1.1 and 1.7.
- The congestion limit probably cost the rate gate. These runs did not log it, so I cannot exclude that the new test for a quota made it worse. The earlier release was slower still.
- The quiet recall p99 is 7.6 ms with a disk read p99 of 0.9 ms, at 5.6 busy vCPUs. Only cheaper turns and compactions lower it.

## What remains

[A later entry](wave-write-cache.md) explains the stalls and the missed gates, and covers the first item.

1. Make up for the time that a wave loses to a stall. The limit recovers by 15% a second, or 1.25% after a recurrence, and nothing catches up. Count its decreases in the report.
2. Spread segment compaction: while it runs at the full rate, it adds 2 ms to recall p99.
3. `--kill-node` was not measured, the test for a quota ran only against a model, and 5,000 turns/s ran only on a disk that the turns alone saturated.
