# The charges of background entries, and the reserve of compaction

## The problem

Each uploaded payload was charged 128 KiB of the background rate, and each turn leaves one payload of its trace. Uploads thus could not follow more than 1,700 turns/s.
Their backlog then deferred all compaction for up to three hours, and garbage grew without a bound.

## The charges

A charge is the size of an upload that takes as much CPU time, at the measured 7 s for each GB. A least-squares fit of the CPU time of five nodes, over two waves of 100,000 groups of 1 KiB,
gave 1,050 and 1,070 us for an entry, and 0 and 75 us for a group with one payload. The entries had about six groups each, so the fit separates the two poorly. The cost is thus mostly that of the entry, and not of its payloads.

| Item | Charge | CPU time that it stands for |
|---|---|---|
| An entry | 96 KiB, and a step of 32 KiB | 900 us |
| A group | 6 KiB | 40 us |
| A payload row | 6 KiB | 40 us |

Timing each entry was not built: four of the five replicas are on other nodes, and the simulation has no CPU time.

## The reserve

Compaction no longer waits for a backlog of uploads. [The gain of that wait](migration-method.md#compaction-during-a-wave) had never been confirmed.

A fixed share of the rate would slow a wave down, although the garbage of the wave can wait. What cannot wait is the garbage of commits. So each byte of a foreground write earns compaction two bytes of credit,
which it spends beside the shared queue while uploads run. Its index changes have their own budget. An idle node reserves nothing, and the reserve never exceeds the floor of the rate.

## Measurements

Five nodes on 12 vCPUs share one `scheduler.rate`, each on a loop device in memory. Each row is one run, beside other load. No run had an error or a wrong answer.
The baseline is the release build of acfe92bb; the others have `--profile quick`. **They had the first charges,** 48 KiB for an entry, 12 for a group and 8 for a row, and entries of 12 changes. The fitted ones were not measured again.

### The steady state

| Build | Turns/s | `upload_delay` | Fresh bytes | Garbage at the end | Disk bytes for each committed byte | Cost ratio |
|---|---|---|---|---|---|---|
| acfe92bb | 2,200 | 30 s | Growing | 6.8 GB after 100 s, growing | 6.95 | 4.0 |
| Charges and reserve | 5,000 | 30 s | Constant | 5.8 GB after 90 s | 5.11 | 2.5 |
| Also [merges](trace-merging.md) | 5,000 | 30 s | Constant | 6.6 GB after 100 s | 4.94 | 2.6 |
| The same | 5,000 | 80 s | Constant, until eviction began at about 120 s | 6.1 to 7.5 GB from 90 to 180 s | 4.66 | |

Uploads follow 5,000 turns/s. The rates differ, so the lower disk bytes are mostly those of larger write batches, and of garbage that was not compacted.

**The cost ratio misses 1.15.** The turns write 255 MB/s of copies, and a segment is compacted after 10 idle seconds. Without uploads, garbage therefore stays at 2.9 GB, beside 4 GB of live copies in these short runs.
When uploads begin, it doubles within 10 s, and then grows slowly or not at all. The cause is not confirmed. With such a short delay, an upload has claimed a busy group for much of the time, and a segment is freed only after all its groups have moved.
These runs are too short to prove a bound.

### Groups of 1 KiB

| Build | Groups/s, over the whole wave | Recall p99, quiet and in the wave |
|---|---|---|
| acfe92bb, from an earlier run on 6 vCPUs | 1,562 | 3.5, 6.3 ms |
| Charges and reserve | 5,762; about 8,500 after the first 6 s | 2.6, 7.1 ms |
| acfe92bb without the scheduler | 16,699 | 2.6, 22.7 ms |

## On 300 nodes

No request is added. A wave of small objects runs several times as fast, and takes as much more CPU time. While uploads run, compaction can add twice the bytes that the commits of its node write. During a failure of the archive,
no uploads run, and compaction has the whole rate.
