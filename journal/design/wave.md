# Demotion waves

## Problem

Recall p99 must stay within 1.2x of its quiet value while 30% of the data is demoted at 139 MB/s or more.
With the scheduler off, a 2 GB wave took p99 from 3.3 to 340 ms. With the scheduler as it was, which paced
only disk requests, it still went from 3.3 to 9.9 ms.

"Third round" below has the current state. The first round ended with ratios of 1.44 and 1.54, against 12.6 with the scheduler off.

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

`docs/reference/benchmarks.md` has the table; the code is commit `8411300`. A sixth run, with the full 28 GB, uploaded its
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

# Second round

The machines of these runs were worse for the purpose. Most runs are from 8-vCPU VMs on busy hosts, with seven vCPUs
for the servers, a 3 GB wave and 6,000 groups. Their quiet p99 ranged from 3.5 to 80 ms with the same code, so a
ratio there says little. I judged mechanisms by profiles, by a disk experiment and by pairs of runs on one VM. Each
figure is one run. The turn was being optimized at the same time, so only the rows of one pair share all other code.

## Where the CPU time of a wave went

A profile of 8 s of wave minus 8 s of quiet, at about 165 MB/s, had 0.84 vCPUs more. I had expected the nodes' own
checksums and copies to lead. They came last:

| Item | vCPUs | Change | After |
|---|---|---|---|
| MD5 for the ETag, in the bundled archive | 0.30 | A pack, recognized by its content type, gets an opaque ETag | 0 |
| The kernel zeroing new pages, in the nodes | 0.21 | See "Memory" | |
| Socket and memory copies | 0.09 | Large payloads are sent from their read buffers | 0.07 |
| The archive's page cache | 0.03 | `O_DIRECT` | 0 |
| CRC-32C, twice in the node | 0.02 | None | |

The archive process fell from 0.57 to 0.29 vCPUs. Its cost is an artifact of the benchmark, since a real archive is
elsewhere. SigV4 was never a cost: payloads were already unsigned.

## Mechanisms

- **A background thread** for demotion, compaction and repair. A long poll on a Tokio worker also keeps it from
  polling the sockets, while the second worker sleeps. On one VM, recall p50 went from 1.58 to 2.42 ms in a wave
  without the thread, and from 1.55 to 1.62 ms with it. The first round had moved only the uploads, and saw no gain.
- **Idle priority** for that thread and for the archive, set with `chrt`: not kept. Ratios were 1.97 against 2.13
  (archive only), and 2.77 against 2.06 (both), which is noise. It would also break the floor on saturated CPUs.
- **Paced uploads.** Without MD5, a pack would reach the disk of the archive in one burst. The body now follows the
  rate of the scheduler, and the archive delays its response instead of the request. Not measured by itself.
- **Paced deletion.** The first round called this a wrong guess, and that was wrong: its test ended before most
  deletions. One reader, 1,000 open-loop reads of 16 KiB a second, beside the deletion of 20 files of 64 MiB on ext4
  with `discard`, on two VMs:

  | Deletion | Read p99, ms |
  |---|---|
  | None | 0.46; 2.5 |
  | Back to back, as before | 155; 319 |
  | One file every 100 ms | 13; 20 |
  | The same rate, truncated in steps of 8 MiB | 2.9; 10 |
  | In steps of 2 MiB (kept) | 1.2; 6.6 |

  It delays the cost gate by several seconds. A shrinking file counts as used space.
- **Smaller Raft entries** were not tried again: apply did not show in the profile.

## Memory

In these VMs the first touch of a huge page takes milliseconds, and such faults were in most latency spikes. My first
guess was mimalloc's purge after 1 s, so I turned it off. Pairs on four VMs had wave p99s of 18 and 20, 44 and 28,
58 and 29, and 9.5 and 11 ms, with and without the purge. But the faults continued, and after a full run each node
had 2.7 to 3.8 GB with a DRAM tier of 36 MB. The heap grew by about 25 MB/s in a wave, with the purge too: mimalloc
keeps large pages for each size class and thread, and a node has 40 to 60 threads that allocate payload buffers of
all sizes. Its options for reclaiming and retaining pages changed nothing. Blocks over 32 KiB now come from one arena
of the system allocator. In a short run a node then grew from 203 to 239 MB instead of 395 to 557 MB,
and after a full run it had 1.1 GB.

## Feedback against a fixed rate, again

On a disk with a quota, latency gives no warning: it is normal up to the quota and 90 ms above it. The old floor, half
the throughput of one request, does not see a quota either. The floor now falls when disk requests stall in three of
five windows, and returns to that rate more slowly each time that the stalls recur there (`scheduler/congestion.rs`).

Two runs of each on a disk capped at 150 MiB/s, with the default configuration:

| Scheduler | Recall p99, quiet and wave | Ratio | Commit p99 in the wave | MB/s |
|---|---|---|---|---|
| feedback | 6.3 ms, 8.0 ms; 7.3 ms, 11.7 ms | 1.28; 1.62 | 44 ms; 79 ms | 62; 73 |
| fixed | 7.7 ms, 82 ms; 4.9 ms, 82 ms | 10.6; 16.6 | 455 ms; 398 ms | 99; 101 |

On a fast disk I did not repeat the comparison; the first round found the two equal.

What failed on the way, each time by mistaking another stall for congestion, or the reverse:

1. Slow requests counted as stalls, so CPU queueing lowered the floor. Now only disk requests count.
2. Every further decrease slowed the recovery. 20 s of host noise left the wave at 40 MB/s, and a capped disk at 12.
   Now only a recurrence near the same rate does.
3. The threshold derived from p90, which the stalls of an import had raised on four of five nodes. Now it derives from
   the median.
4. A stall was 20 ms. At 75% CPU utilization, requests waited that long for a thread, and a full run demoted only
   91 MB/s. Now it is 40 ms. The real fix is to time a request on the I/O thread; it is not built.

## A killed node

A warm copy exists only for latency, so it need not wait for the failure timeout. After a sixth of it, the leader adds
a copy from the archive, and only then drops the old one (`migration/rebuild.rs`).

One run each on seven VMs at 1,000 turns/s. Two warm copies are in the commit "Keep two local copies of a warm payload".

| Warm copies | Requests resumed | Month-old reads over 50 ms in the next 80 s | The last one | Cost ratio |
|---|---|---|---|---|
| One | 544 ms | 77 of 1,085 | After 70 s | 1.08 |
| Two, in an experimental build | 504 ms | 17 of 1,076 | After 78 s | 1.50 |

No client saw an error. Recovery within 60 s is not shown: on these VMs, month-old p99 was 40 to 74 ms even before the
wave. The waves ran at about 200 MB/s in all, which misses the gate for five disks.
One copy stays: the second costs 38% more, to spare some reads after a failure.

## Cost under churn

With 8% of the rent tolerated as garbage in packs, 6 GB and a turnover in 15 minutes, the mean cost ratio was 1.26. With
5%, 8 GB and 30 minutes it was 1.17; the three changes were not measured apart. At the end of that run, garbage in packs
was 5 points and in segments 14. I attribute the latter to open segments and new imports, which weigh more in a small,
fast run, but did not confirm it.

## Full runs, and what remains

The default workload on the 32-vCPU VMs of the first round, one run each; `off` had shorter periods:

| Scheduler | Recall p99, quiet and wave | Ratio | Worst window | Month-old p99 | MB/s | Objects/s | Cost ratio |
|---|---|---|---|---|---|---|---|
| feedback | 8.8 ms, 10.0 ms | 1.14 | 1.54, missed | 14 ms, missed | 119, missed | 712, missed | 1.148 after 51 s |
| off | 16 ms, 50 ms | 3.04 | 3.45 | 55 ms | 605 | 3,693 | 1.29 after 5 s |

An earlier full run, before the allocator change and with stalls of 20 ms, had p99s of 222 ms (quiet) and 19 ms at 91 MB/s.

1. **The rate gate is missed by the tail**: 89% of the bytes took 43 s and the rest 27 s, once deletion and compaction had
   started. A separate budget for deletion and a lower priority for compaction should remove that. The one run of that
   change hit my time limit without a report, so it is not kept yet.
2. **The quiet period is not quiet.** The nodes use 5.8 of 8 vCPUs, which makes the ratio easier and month-old p99 harder.
3. Three runs of one configuration are still missing.

# Third round

Full runs are from 32-vCPU VMs as before; the others from 8-vCPU VMs with seven vCPUs for the servers. Hosts were shared,
and each figure is one run. No run had an error or a wrong answer. Each full run also has the other changes of its half hour.

## Full runs

| | Adds | Recall p99, quiet and wave | Ratio | Worst window | Month-old p99 | MB/s | Objects/s | Cost ratio |
|---|---|---|---|---|---|---|---|---|
| 1 | A budget for deletion, a lower priority for compaction | 9.2, 10.8 ms | 1.18 | 1.50 | 17.5 ms | 96 | 566 | 1.315 after 60 s |
| 2 | Congestion limits end with an import; no compaction of padding | 16, 11.2 ms | 0.69 | 1.01 | 16 ms | 159 | 964 | 1.242 after 60 s |
| 3 | A limit on the cost of running compactions | 59, 39 ms | 0.65 | 0.77 | 51 ms | 233 | 1,406 | 1.117 after 25 s |
| 4 | Nothing; another VM | 8.3, 8.9 ms | 1.07 | 1.35 | 13.7 ms | 155 | 918 | Just under 1.15 after 34 s |

Row 4 meets every target but month-old p99, which was 12.9 ms before the wave too. The run ends at the first sample that meets the
cost gate, so the margin is the time: 34 of 60 s. Its quiet period still had compaction of the import, and 5.4 busy vCPUs.

The ratios of rows 2 and 3 say nothing. In row 2, stalls after the import lasted 6 s into the quiet period. In row 3 the
host withheld 480 vCPU-seconds, and the poor baseline let feedback run far above its floor, which also helped both gates.

## The rate: the tail was the smaller cause

I took the fix of the second round (c6bbab5) for sufficient. On a 3 GB wave at 700 turns/s it is a gain within the noise:

| Deletion has its own budget | Compaction ranks below demotion | MB/s | Seconds to the cost gate |
|---|---|---|---|
| no | no | 164 | 11 |
| yes | no | 140 | 5 |
| no | yes | 151 | 10 |
| yes | yes | 180 | 7 |

Full run 1 was then slow from its first second. The floor had been lowered 17 times. In run 2, which logged the times, all
26 decreases fell into the imports, which saturate the disk with foreground writes. The limit took that for a bandwidth quota
that recurs, and such a limit grows by 0.1 to 1.25% a second. Any backfill would have slowed the background work for many
minutes after it. A limit now remembers the foreground traffic of its time, and is dropped when that has ended. The capped disk
was not measured again; there, the foreground traffic is small and steady.

## The cost: compaction was busy with the wrong segments

In run 1, segments grew by 86 MB/s after the wave, although compaction was running. Two kinds of segments can fill its 16 slots,
and a leader serves all its requests in one pass, so the cheap ones wait for the expensive ones:

- **Trace records with padding.** A third of such a segment is garbage, but it has over 10,000 live payloads, against about 1,000
  in an old segment of state pages. A segment now needs 4 KiB of garbage for each live payload, or to be half garbage. I derived
  this from the sizes. Run 2 has the change and stopped the growth, but it also has the skip of dead payloads.
- **Dense segments of large payloads.** Run 2 stayed at 7 GB of garbage. I guessed that compaction could not keep up with the
  turns. That was wrong: without a large import, garbage settles at 1.8 GB and background work takes about half of its rate. In
  run 3, a node had 50 segments with 8 to 50% garbage before the wave, probably from the hedged writes of the saturating import.
  Sixteen of those are 40 s of work. A holder now has at most 4 s of work outstanding.

Not kept: compacting after 4 s instead of 10 s, with three slots. Garbage fell from 1.8 to 1.5 GB, for about a quarter more
background traffic.

## Small objects

The scheduler counted bytes, so a wave of 32-byte objects ran at the limit of the CPUs. Each location change is now charged
128 KiB (16 KiB in a segment compaction) against a separate budget, which leaves the rate for large objects alone. `density`
with 3 million entries; recall p99 was 2.0 to 3.6 ms before the wave:

| Charge | Objects/s, five nodes on one disk | Recall p50 | Recall p99 of the 4 s windows |
|---|---|---|---|
| None | 27,800 | 13 to 23 ms | 59 to 99 ms; 11 ms in the last |
| 128 KiB | 3,350 | 1.4 to 1.7 ms | 2.7 to 5.8 ms; 19 ms in the first |

The gate is 833 objects/s. Feedback doubled the floor of 1,700. The wave starts 4 s before the recalls, without a limit, which
probably explains the first window. Neither run logged a warning; the lost leaders at 50 million entries were not reproduced at this size.

## Month-old reads have little cost of their own

| Size | Up to 64 KiB | 256 KiB | 512 KiB | 1 MiB |
|---|---|---|---|---|
| p50 over all of run 2 | 2.8 ms | 3.1 ms | 4.0 ms | 5.8 ms |

The median recall took 1.9 ms. The rest is a disk read, for most files one more hop, and about 3.5 ms for each MiB on busy CPUs.
For 19 of the 20 slowest reads of run 2, a recall that started within 3 ms was at least 90% as slow. In run 4, which had no long
stalls, 6 of the slowest 8 had one that was at least 75% as slow. So their tail is mostly that of the cluster.
They do not pass through the scheduler, and the hedge delay is above their p99. Their p99 is about 5 ms above that of recalls, so
10 ms needs a recall p99 of about 5 ms, which only cheaper turns can give. In a profile of the wave the background threads had 3.1%
of the eight vCPUs, and the CRC-64 of uploads, with its check in the archive, 0.23%.

## Feedback against a fixed rate on a fast disk

Alternating runs of the 3 GB wave at 700 turns/s, with the default rate, as on the capped disk:

| Scheduler | Wave p99, ms | Ratio | MB/s |
|---|---|---|---|
| feedback | 16.5, 20.2, 14.2 | 1.96, 1.54, 1.59 | 158, 172, 155 |
| fixed | 20.7, 17.3, 18.6 | 1.66, 1.47, 1.71 | 158, 154, 150 |

They are equal, because feedback stays at its floor. The ratios are high because the generator and the servers nearly fill these VMs.

## A killed node

The system needed no change. On one VM at 500 turns/s, where quiet month-old p99 is 7 to 13 ms, the last read over 50 ms came 16,
17 and 15 s after the kill: 10 s of silence, then the rebuild of about 0.5 GB. The time grows with the warm bytes of a node.

## Cost under churn

The guess of the second round was right. Ten open segments of up to 64 MiB held much of the garbage of a cluster with 1.4 GB on
NVMe. A segment that is 5 s old now closes at a 64th of the used bytes of its node, but not below 4 MiB. A node with over 4 GiB, or
one that fills a segment in 5 s, is not affected. The mean cost ratio fell from 1.17 to 1.105, and the maximum from 1.22 to 1.127.

# Final runs

Commit 58d93c2 with the defaults, one after the other on one idle 32-vCPU VM on a shared host. Each run wrote 160 to 175 GB, and
its vCPUs waited under 2 s for the host. All passed both gates, without an error or a wrong answer.

| | Scheduler | Saturation, turns/s | Recall p99, quiet and wave | Ratio | Worst window | Month-old p99, quiet and wave | MB/s | Objects/s | Cost ratio |
|---|---|---|---|---|---|---|---|---|---|
| 1 | feedback | 3,240 | 7.4, 14.6 ms | 1.97 | 2.86 | 13.3, 20.3 ms | 162 | 973 | 1.147 after 29 s |
| 2 | feedback | 3,551 | 5.7, 6.1 ms | 1.06 | 1.29 | 7.3, 8.0 ms | 160 | 965 | 1.144 after 23 s |
| 3 | feedback | 5,741 | 8.4, 7.5 ms | 0.89 | 1.16 | 11.6, 10.8 ms | 161 | 984 | Just under 1.15 after 24 s |
| 4 | off | 4,674 | 11.6, 19.1 ms | 1.64 | 1.69 | 12.6, 19.7 ms | 679 | 4,050 | 1.131 after 7 s |

Only run 2 meets every target. Run 1 was slower throughout the wave and the reclamation: eight of its nine windows were above 1.5,
and the median recall rose from 1.6 to 2.5 ms, while it stayed level in runs 2 and 3. Its demotion rate was the same as theirs, and
it was the first run on that disk. The cause is not known, and the run counts.

The ratio of run 4 understates the effect of the scheduler, because its quiet p99 was the highest of the four. Its median recall
rose from 1.5 to 3.9 ms, and its commit p99 from 25 to 94 ms.

## A reduced wave, before format 5

**All three runs of a reduced wave miss the cost gate, so their ratios do not count as a pass.** The command is `wave --wave-size 4GB
--wave-percent 60 --groups 10000 --rate 2000 --warmup 10 --quiet 20 --reclamation-timeout 30`, which allows half the default time
for that gate. It ran on an idle 32-vCPU AMD EPYC VM with one virtio disk, with five nodes and the archive service on 8 vCPUs.
No run had an error or a wrong answer.

| Figure | Median (range) | Target |
|---|---|---|
| Recall p99 before the wave; after it | 5.4 ms (3.5 to 5.9); 4.5 ms (3.7 to 4.6) | |
| Recall p99 in the wave | 3.4 ms (3.2 to 5.1) | |
| Ratio | 0.98 (0.86 to 1.11) | 1.2 |
| Worst window | 1.31 (1.21 to 2.13) | 1.5; missed in one run |
| Month-old p99 in the wave, of 61 to 95 reads | 6.8 ms (6.3 to 7.0) | 10 ms |
| Commit p99 in the wave | 12 ms (11 to 21) | |
| MB/s | 168 (161 to 176) | 139 |
| Objects/s | 1,017 (993 to 1,063) | 833 |
| Cost ratio 30 s after the last upload | 1.167 (1.161 to 1.169) | 1.15; missed |
| Cost of three NVMe copies over that of the year of history | 6.7 (6.3 to 7.0) | 5 |

The load takes about 5.3 vCPUs even in the quiet periods. The quiet p99 varies more than the wave changes it, so one ratio says little.
