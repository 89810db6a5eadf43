# Segment store

## Problem

Every commit waits for three fsynced copies, so the segment write is on the path of each turn. After a
crash, the store must tell a torn tail from damage, because a directory that is silently short lets a
referenced segment be released.

All figures come from `cargo run --release -p tiermem-storage --example segment_bench`, on a 32-vCPU VM
with one virtio disk and ext4. **The machine was shared**: other builds and tests held the load average
between 15 and 84 and used the same disk. Ranges are wide, and differences under 25% are weak evidence.

## Format decisions (by reasoning, not measured)

- **Each batch starts a new 4 KiB block.** Refilling the last block would save 2 KiB a batch on average,
  but a torn rewrite could destroy acknowledged bytes.
- **Each header records the synced prefix at the time it was written.** With two batches in flight, a
  valid batch can follow a torn one, so "a valid header follows" does not prove corruption. "A later header
  says this offset was synced" does. Damage in the last one or two batches of a segment that was open at a
  crash still looks like a torn tail; only the check against the index finds it.
- **The directory repeats the batch headers and entries.** One decoder serves both, and a damaged directory
  falls back to a scan.
- **A segment is charged for its directory as it grows**, so a full tier can still close its segments.
- **Repair may use half of the reserve, and compaction all of it.** Otherwise repair could take the space
  that compaction needs in order to free any.

## Recycling, pipeline depth and open segments

One write is the commit of a turn: 8 KiB and 4 KiB short-lived, and two long-lived records of 1 KiB.
Clients run in a closed loop while closed segments are deleted. Each row changes one thing from the first.
Commit `9d66dce` has all alternatives behind environment variables; `--one-lifetime` still exists.

One store, 13 runs of 0.5 s in shuffled order; median (range):

| Design | 4 clients: writes/s | p50 us | 64 clients: writes/s | p50 us | CPU us a write |
|---|---|---|---|---|---|
| **Recycling, depth 2, two segments** | 1,692 (1,094-2,000) | 1,479 | 13,252 (8,838-27,750) | 3,560 | 57 |
| No recycling | 1,410 (988-1,996) | 1,667 | 11,002 (7,838-22,542) | 3,989 | 63 |
| Depth 1 | 822 (526-1,512) | 3,887 | 9,398 (5,954-18,086) | 5,948 | 54 |
| One foreground segment | 1,968 (1,318-4,408) | 1,074 | 14,684 (11,484-19,444) | 3,494 | 33 |

Five stores on one disk with 32 clients each, 5 runs of 1.5 s:

| Design | Writes/s | p50 us | CPU us a write |
|---|---|---|---|
| **Recycling, depth 2, two segments** | 24,352 (17,165-39,303) | 4,694 | 71 |
| No recycling | 19,988 (15,047-35,369) | 6,011 | 85 |
| Depth 1 | 23,017 (3,116-58,391) | 5,079 | 56 |
| One foreground segment | 52,333 (24,827-71,861) | 2,368 | 36 |

**Recycling is kept.** It gains about 20% in all three columns. I expected 2.5x, from the raw figure on an
idle disk. On the busy disk a raw 64 KiB write and fdatasync took 3.9 ms whether it grew the file or
overwrote it, presumably because the flush waited for other processes' data. The costs: up to eight spare
files, and deleted payloads stay on the device in a spare for up to 30 s, then in the unwritten tail of
the segment that reuses it until that closes (or, after a crash, is deleted).

**Depth 2 is kept.** It doubles throughput with few clients. Depth 1 saves up to 15 us a write when the
disk is saturated, because its batches are larger. Depth 4 (three runs: 14,669 against 11,998 with one
store, 11,931 against 14,920 with five) showed no consistent gain.

**One foreground segment wins this benchmark, and two are kept anyway.** One needs half the syncs, and
half the CPU. But the benchmark deletes segments for free. With two, a segment of state pages is wholly
overwritten and deleted without a copy. With one, the trace records and blobs in it (4.6 KiB of the
16.6 KiB of an average turn) must each be copied and relocated through Raft, on three holders. That cost is
computed, not measured, so the choice is open until the whole `turn` benchmark compares them with
compaction running. Passing `Lifetime::Long` for every payload selects one segment.

My first comparison used three runs of 1.5 s in a fixed order and was useless: one configuration ranged
from 763 to 16,191 writes/s. Many short runs in shuffled order gave consistent medians.

## DRAM tier: one lock or partitions

I guessed that a turn would hold the lock for under a microsecond, so that one lock would do. A whole turn
(12 lookups, 4 removals and 4 inserts among 10,000 groups) takes about 10 us, and one lock lost
throughput with every added thread. Replacing the system allocator by mimalloc did not change that.
Turns/s, median of three 1 s runs:

| Threads | One lock (`297d569`) | 32 partitions |
|---|---|---|
| 1 | 93,015 | 104,391 |
| 2 | 62,252 | 133,351 |
| 8 | 35,247 | 285,236 |

The budget and the eviction order stay global: each partition publishes the recency of its oldest group.
A budget for each partition would be simpler, but would limit a group to 1/32 of the tier.

Inserts copy their payloads, because a 1 KiB slice of a network buffer can pin megabytes that the budget
does not see.
