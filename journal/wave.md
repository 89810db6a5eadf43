# Demotion waves

## Problem

Recall p99 must stay within 1.2x of its quiet value while 30% of the data is demoted at 139 MB/s or more.
With the scheduler off, a 2 GB wave took p99 from 3.3 to 340 ms. With the scheduler as it was, which paced
only disk requests, it still went from 3.3 to 9.9 ms.

**The target is not met.** The final ratios are 1.44 and 1.54, against 12.6 with the scheduler off.

All figures are from `tiermem-bench wave` on otherwise idle 32-vCPU AMD EPYC VMs with one virtio disk (ext4,
`discard`); five nodes and the archive service share 8 vCPUs. Each row is **one run** with its own seed. Quiet
p99 alone varies from 3.2 to 10.9 ms between runs at 750 turns/s, so compare the wave column rather than the
ratio, and distrust differences below 1.5x. No run had an error or a wrong answer.

## Which wave

With the default policy, data that is not yet uploaded can only become due by passing `upload_delay`. So the
wave goes from fresh to warm: each byte is read and uploaded, and two of its three copies are dropped. A wave
straight to cold needs an `upload_delay` of 62 days, and would not need any compaction, so it is the easier case.

## First surprise: 2,000 turns/s is two thirds of saturation

I assumed that the disk would be the contended resource. But the cluster saturates at 3,000 to 3,500 turns/s
and uses over 6 of its 8 vCPUs at 2,000 (see `turn-throughput.md`). Quiet p99 is then 23 to 132 ms of CPU
queueing, and hides every mechanism. 2.4 GB waves, `scheduler.rate` 200 MB, commit `5c2a8d5`:

| Scheduler | Switches | p99 quiet -> wave, ms | MB/s | Cost ratio within 4 s |
|---|---|---|---|---|
| off | | 132 -> 852 | 292 | 1.34 |
| feedback | | 39 -> 42 | 147 | 1.73 |
| fixed | | 23 -> 38 | 134 | 1.70 |
| fixed | surplus segments, writeback | 23 -> 40 | 109 | 1.15 |
| fixed | surplus segments, archive in memory | 24 -> 69 | 87 | 1.24 |
| fixed | the same, upload thread, no deletion | 43 -> 52 | 120 | 1.20 |

The ratio of 1.07 in the second row comes from a bad quiet period, not from a good wave. Two more runs at this
rate (`ffa68c6`, feedback, 240 MB) gave 25 -> 60 ms, and 48 -> 72 ms with one worker thread for each node. The
following experiments use 750 turns/s, a quarter of the measured saturation rate.

## Mechanisms

2 GB waves; `scheduler.rate` 240 MB in rows 1 to 4 (`ffa68c6`), and 250 MB in the others (`8720e81`).

| | Scheduler | Surplus segments | Small steps | Writeback | Other | p99 quiet -> wave, ms | MB/s | Cost ratio within 1 s |
|---|---|---|---|---|---|---|---|---|
| 1 | off | | | | | 3.3 -> 340 | 386 | 1.47 |
| 2 | feedback | | | | | 3.3 -> 9.9 | 172 | 1.49 |
| 3 | feedback | yes | | yes | | 10.9 -> 13.7 | 180 | 1.12 |
| 4 | fixed | yes | | yes | upload thread | 4.4 -> 20.3 | 172 | 1.13 |
| 5 | fixed | yes | yes | | | 5.6 -> 21.1 | 179 | 1.17 |
| 6 | fixed | yes | yes | yes | | 3.2 -> 5.7 | 190 | 1.14 |
| 7 | fixed | yes | yes | yes | upload thread | 4.1 -> 7.7 | 180 | 1.16 |
| 8 | fixed | yes | yes | | upload thread, archive in memory | 3.3 -> 7.1 | 180 | 1.16 |
| 9 | fixed | yes | yes | | the same, no deletion | 3.2 -> 6.8 | 198 | 1.15 |
| 10 | feedback | yes | yes | yes | upload thread | 4.2 -> 5.2 | 189 | 1.18 |

- **Pacing disk requests** (1 and 2): 340 to 9.9 ms. It also paces the uploads, which can only send what was read.
- **Small steps** (4 and 7): 20.3 to 7.7 ms; 13.7 to 5.2 ms with feedback (3 and 10). The median had hardly
  moved, so the cause had to be stalls. An entry had up to 1,024 location changes, and all five replicas apply it
  on the task that confirms reads. Now an entry takes no further group after 12 changes, planning handles 8
  groups at a time, and each such step and each 256 KiB of pack building is charged to the scheduler.
- **Surplus segments** (2 and 3): cost ratio 1.49 to 1.12, and no gain in latency that I could measure. Dropping
  two copies left every segment a third full. The leader now predicts which copy will remain, and the holders of
  the others write them to separate segments, which then empty without compaction. Writes with under 32 KiB of
  long-lived payloads are exempt, to spare a turn a further fsync. I did not measure its cost in `turn`.
- **Writeback** (5 and 6): 21.1 to 5.7 ms. The bundled archive shares the disk, and synced 16 MiB at once. It now
  starts the writeback after each 256 KiB. Row 5 was the first run on its VM, which may overstate the gain. A
  remote archive does not have this problem.
- **One pack read at a time on each node**: kept by reasoning, and not measured by itself. Packs that share the
  rate finish together, so their uploads come in bursts.

Wrong guesses, not kept; commit `8720e81` has the code:

- *Uploads on their own low-priority thread* (6 and 7): no gain.
- *Deleting files stalls the disk through `discard`* (8 and 9): renaming instead of deleting changed nothing.

## Feedback against a fixed rate

| | Feedback | Fixed |
|---|---|---|
| Wave p99, 2 GB (rows 10 and 7) | 5.2 ms at 189 MB/s | 7.7 ms at 180 MB/s |
| Wave p99, 8.34 GB | 8.1 ms at 154 MB/s | 10.3 ms at 174 MB/s |
| Ratio, 8.34 GB | 1.44 | 1.34 |

They are within the noise of each other, because during a wave on this hardware feedback stays near its floor,
which the gate dictates. Between waves it raised the rate of one node to over 200 MB/s. It stays the default for
that reason, and because its floor follows a slower disk. That also flatters its ratio: fast compaction in the
quiet period raises the quiet p99.

## Final runs and what remains

`docs/benchmarks.md` has the table; the code is commit `8411300`. A sixth run, with the full 28 GB, uploaded its
wave in 52 s and was ended by my time limit before its report. Three runs of one configuration are still missing.

1. **The floor costs more than 20%.** The wave adds 0.6 vCPUs to nodes that use 3.6, beside the archive service.
   The median rises by 18% and p99 in a typical 2 s window from about 5.2 to 7 ms. A cheaper turn would help most.
2. **Spikes of 15 to 70 ms recur about every 20 s,** in quiet periods too, and decide a p99 over 20 s. I suspect
   index flushes or the compaction of short-lived segments, but have not confirmed it. Index flushes and index
   compaction do not pass through the scheduler.
3. **Space returns late.** Groups are uploaded in key order, not in segment order, so almost no segment empties
   before the last fifth of the wave. The cost ratio was still 1.24 to 1.26 after 20 s in two of three paced runs.
4. **A lost warm copy is rebuilt only after `failure_timeout`** (60 s), so month-old p99 cannot recover within
   60 s. 88 of 514 reads, about the share of the killed node, went to the archive, the last one 79 s after the
   kill. A second warm copy would avoid them for $0.183 instead of $0.103 a GB-month; it is not built.
