# A wave on a disk that stalls in episodes

## Problem

Two of three full waves [missed the rate gate](wave-stalls.md) of 139 MB/s, and commit p99 rose 3 to 7 times. The suspects for the rate were the new test for a quota and the latency feedback.

All runs used 32-vCPU AMD EPYC VMs with one virtio disk on shared hosts, a wave of 8.34 GB and 2,500 turns/s. **Each row is one run,** with quiet periods of only 12 to 15 s.
All but the first had `--wave-percent 100`. None had an error or a wrong answer.

## Why the gate was missed

The test for a quota had [a bug](../bugs/quota-counter.md). Commit cabda2e9 fixes only that, logs each decrease of the limit, and adds a block trace.

| | MB/s | Recall p99, quiet and wave | Commit p99, quiet and wave | Last decrease in the wave | End of the wave |
|---|---|---|---|---|---|
| The counter is reset | **100** | 14.4, 14.4 ms | 25, 55 ms | 37 s | 84 s |
| The same, and the archive has the idle I/O priority (not kept) | **80** | 5.6, 12.3 ms | 7.7, 73 ms | 46 s | 105 s |

So that bug was not the main cause, and neither was the latency feedback, which cannot go below the floor. Within 11 s, stalls lowered the congestion limit of a node from 45 MB/s to between 7 and 22.
They counted as recurrences, after which the limit grew by at most 1.25% a second. The wave then ran at that limit for 40 s and more on a healthy disk.

The trace gives the *stalled time*, in which the device has requests and completes none for over 2 ms.

- It is about 1% for 20 to 44 s, and then 25 to 59% for 12 to 18 s. Most pauses take 2 to 8 ms.
- Episodes also occur before a wave, and they continue while its rate falls.
- Between two episodes, the guest wrote 9, 10 and 11 GB, in 20, 24 and 44 s. So they follow the written bytes and not the time.
- For each request, large writes precede the most stalled time: in the second run, they were 3% of the requests and had 44% of it.

I infer a write cache on the host that starts to drain at about 10 GB. The guest cannot confirm that. The turns write 13 GB a minute and the wave adds 8, so every full wave on these two hosts met an episode, and a quiet period may not.

## Options

The congestion limit now grows by 25% a second until congestion has recurred for 20 s. After that, its return takes about as long as the excess. In the model of a quota, 0.85% of the reads in 120 s take over 10 ms,
instead of 0.3%. Uploads also make up for lost time, at up to 1.5 times the rate. Commit 7d3cf9c0 has both, and a switch that lets uploads *yield*: they fall to a tenth of their rate while the node sees stalled time, until they are 12 s behind.
It ran on another VM, whose stalls were worse. The first quiet periods fell into an episode; the table has the second.

| | MB/s | Recall p99, quiet and wave | Commit p99, quiet and wave | Commit p99 before the wave | Highest upload rate over `scheduler.rate` |
|---|---|---|---|---|---|
| Fast recovery and catching up | 187 | 7.5, 80 ms | 11.5, 151 ms | 53 ms | 3.1 |
| And yielding from 15% of stalled time | 175 | 7.6, 88 ms | 10.8, 177 ms | 48 ms | 3.6 |
| From 8%; the host also withheld 63 s of CPU time | 158 | 13.3, 486 ms | 20, 487 ms | 496 ms | 9.4 |
| From 15%, with `--kill-node` | 168 | 23, 104 ms | 36, 249 ms | 166 ms | 8.5 |
| `--scheduler off`, 4 GB | 547 | 11.4 before, 29 ms | 31 before, 138 ms | 31 ms | |

- All passed the rate gate. The gains of the recovery and of catching up were not separated.
- **Yielding did not lower the p99 of a whole wave.** It helped only while it lasted: in the first 12 s of an episode, the median 2 s step had a commit p99 of 32 ms instead of 81, and a recall p99 of 10 ms instead of 14.
  But these episodes lasted 20 to 26 s.
- **The feedback raised uploads to 3 to 9 times their rate.** The baseline came from an episode, and the cache accepts 900 MB/s with a commit p99 of 13 ms. The next episode followed within 10 to 20 s, and was longer and worse than any on the first VM.
  The different host may be the cause too.
- Without the scheduler, the whole wave was slow, with a commit p50 of 52 ms. The quiet period after it had a commit p99 of 700 ms.
- After the kill, requests resumed within 616 ms. Recall p99 from 2 s on was 58 ms. Five of 76 month-old reads took over 50 ms, the last after 19 s, and their p99 from 60 s on was 8.2 ms.
  **The cost ratio was 1.196** when the run ended, 52 s after the last upload, so that gate failed. [A later entry](wave-cost-after-node-loss.md) has the cause.

## Decision

`scheduler/upload_lag.rs` and `scheduler/congestion.rs` keep the fast recovery, and yielding from 15%, with two changes that the table does not cover:

- Uploads get no surplus from the feedback. Latency does not show their cost until the cache is full. A wave beside light load thus no longer finishes much sooner than `scheduler.rate` says.
- A wave takes about 51 s at that rate, so a lag of 12 s at its end would miss the gate. The lag is now between -6 and 6 s, and the rate between 1 and 1.5 times the configured one, in proportion.

## What remains

1. The commit ratio of 1.5 is out of reach on such a disk: in episodes on the second VM, commit p99 was 48 ms and more without any wave, against 11 ms outside one. Only fewer written bytes make episodes rarer.
   Of 250 to 330 MB/s in a quiet period, 20 to 90 are writes of over 256 KiB, probably the zeros that pad new segment files.
2. On ext4 without a journal, about half of the syncs also write a metadata block, probably the inode with its new modification time: 3,000 of 20,000 requests a second.
3. Compaction and deletion still get the surplus, also from a baseline that was measured in an episode.
4. 5,000 turns/s were not measured, and the test for a quota has still run only against a model.
