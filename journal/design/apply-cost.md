# The CPU cost of apply

## Problem

Five replicas apply each commit. In the [first profile](turn-throughput.md), apply was 26% of a turn
and index flushes were 5%. The goal was 12 us for one apply, its share of flushes and compactions
included, and 8 us to resolve a recall. **Both are missed: 21 us and 11 us**, from 107 us and 74 us.

The old microbenchmark flattered the index. It left out flushes and compactions, which turned out to be
a third of the cost, and it had no recall. `measure_apply` now runs the traffic of a turn: 20,000 groups
on ten shards, Zipf 0.9, decoding of the command, a flush after 100,000 commits, and the removal of
request results. It reads thread and process CPU clocks; the VMs have no instruction counters.

## Results

`measure_apply 8 600000` (8 commits in a batch) on an 8-vCPU AMD EPYC VM whose host was shared. Each row
adds one change to the row above. Two runs each, in us; differences under 15% are noise.

| Change | Apply | Flush and compaction | Recall |
|---|---|---|---|
| Start | 66.5, 70.2 | 39.6, 37.9 | 72.8, 75.3 |
| One hash table as write buffer and row cache | 27.6, 31.2 | 19.6, 19.9 | 48.0, 52.7 |
| Fewer rows (four changes, measured only together) | 16.0, 15.8 | 7.7, 8.2 | 15.5, 15.3 |
| Writeback after each step, 32 MiB tables | 18.1, 17.3 | 8.7, 8.2 | 17.3, 16.7 |
| A heap merges key runs, in place of a stable sort | 15.9, 18.7 | 7.4, 8.3 | 14.9, 17.7 |
| Prefetch of rows | 14.1, 16.2 | 6.4, 6.3 | 10.3, 11.6 |

With one commit in a batch, as on a lightly loaded leader, apply went from 76.5 to 19.7 us. With 32 it is
14.1 us. The run writes only 70 MB of tables, so a large index compacts more; see [density](density.md).

## The row table

The skip list kept every version, cost a search for each write, and was empty after each flush. Now one
hash table holds the unflushed rows and keeps them afterwards, absent keys too, up to 160 MiB. The writer
knows all live snapshots, so it overwrites a row in place unless one of them reads it. A flush is the scan
of one more snapshot.

Scans and flushes need key order. I built the last of these options, and rejected the others by estimate.

| Option | Why not |
|---|---|
| Sort only at the flush | A scan must sort up to 500,000 keys first, and the placement loop scans all the time. |
| A B-tree of the new keys | Several cache misses for each of five new keys in a commit. |
| Buckets by key prefix, sorted on demand | One large group is one bucket, so a scan costs the size of the group. |
| Sorted runs of 256 keys, merged 8 at a time by a thread | Chosen. Sorting and merging take about 1.5 us a commit. |

A table for each flush interval, with the old ones kept as the cache, would have been simpler. But the
least popular group is written 0.4 times in an interval, so it would miss.

## Fewer rows

- **The tail of a trace is in its object row.** Sixteen records become one chunk row. "Last 10" reads the
  tail and at most one chunk, whose key it knows. The scan that this removes had to seek in every run.
- **Request results share a row for each 16 ms of issue time.** The lookup of a new ID missed every Bloom
  filter, and its row was later scanned and deleted. Now a busy shard rewrites one cached row. A full row
  overflows into single rows, so equal issue times cannot make it grow. An ID below the floor is now always
  `RequestExpired` in apply, even if its bucket has not been collected.
- **A payload row is declared new.** If it is deleted before the flush, neither it nor a tombstone is written.
- **Consecutive commits share the shard row and the file rows.** Replicas batch differently, so the rows must
  not depend on the batches. The trap is a segment that loses its last reference and gains a new one: its row
  must start afresh, as if it had been deleted. The property test replays each history in batches and compares
  all rows.

I did not intern boot IDs: LZ4 removes them, and an entry takes about half of its 150 B.

## Cache misses

After those changes, hash lookups and their key comparisons were about half of the profile of the applying
thread. A lookup misses three times in sequence (control bytes, slot, row), and I believe that its lock stops
the next one from overlapping. `prefetch` takes up to 16 locks first and then touches the rows. It helped the
recall and the flush, which know many keys. For the three objects of a commit the gain is within the noise.

Also prefetching the group rows of a batch and the slots of new keys gained nothing (14.4-16.4 us against
14.1-17.0, three runs each on a loaded machine), and is not kept.

What remains is flat: six cold rows and three new keys for each commit, allocation and copying. The next
step would be fewer distinct rows: the payload record of a small value inside its object row, which saves two
lookups, two insertions and two removals, at the price of a version log that lives in two tables.

## Pacing

A flush or compaction ran at full speed, and lsm-tree syncs each table once, so up to 64 MiB reached the disk
in a burst. Both now stop after each 256 KiB of rows, start the writeback of what they wrote, and wait for the
I/O scheduler for at most 10 ms. They do not wait if the write buffer is full, if reads visit more than 12 runs,
or if the log waits for the flush. A compaction filter is the only hook inside a compaction.

To isolate the writeback, a probe read 16 KiB with `O_DIRECT` every millisecond beside `measure_apply`, which has no
scheduler. Three alternating runs of about 25 s:

| | p99.9 of the probe, ms | Maximum, ms | Reads over 5 ms |
|---|---|---|---|
| One fsync for each table | 10.8, 5.1, 8.6 | 65, 31, 45 | 25, 20, 23 |
| Writeback after each step, 32 MiB tables | 2.0, 4.7, 4.4 | 8, 54, 9 | 2, 16, 12 |

I could not show a gain for whole turns. `turn --rate 2000 --groups 5000` on the same VM, with the generator on the
servers' CPUs, had a recall p99 of 15, 36 and 27 ms with pacing, and 19, 23 and 22 ms without. CPU contention dominates
that run, and a fifth of the former flush work is left to pace.

## Range deletions

A range deletion was linear in its objects, within one entry. It now removes 1,024 rows and records the rest of
the range in the group row, with its version. Readers skip older objects in it, and `CollectGarbage` removes them
1,024 at a time. Group, trace and namespace deletions were bounded already.

Two costs remain. The totals of the group lag until the collection ends. And a range *read* steps over the hidden
rows, and later over their tombstones until a compaction, so it costs what was deleted. Skipping the range is
wrong, because newer objects may lie within it.
