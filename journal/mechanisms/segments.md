# Mechanisms of segments

These are the internal rules and thresholds behind [Architecture](../../docs/internals/architecture.md#writing-segments).

## Writing segments

Payloads that arrive during the write of a small batch share the next write and its sync. A batch of up to 64 KiB
that extends its file is followed by up to 512 KiB of zeros, so that the next batches overwrite allocated blocks and
sync no file metadata. Small reads use Linux AIO. All other requests run on threads, as do these
where the kernel forbids AIO.

## Deleting files

A segment holds payloads of many shards, and each shard counts its live bytes in each file. A count
of zero is not enough to delete a segment, because a commit that refers to it may be in flight. The
holder first has each shard with a group in the segment commit a release: its key range has no reference to the segment and
accepts no new one. It deletes the file once releases cover every key that the file may hold. Files
of failed commits and abandoned migrations go the same way.

A pack from before a split may hold payloads of several shards. Each shard asks the others after its
own release, and the last one deletes the pack. They add up their live bytes before they compact it, so a
split alone rewrites no pack.

A pack that a retained [backup](../../docs/operations/backup.md#how-it-works) may need counts as not released.

A pack with an unanswered PUT is replaced by an empty object instead, which
[refuses that PUT](../../docs/operations/erasure.md#late-uploads).

A large segment file is freed in paced steps of 2 MiB, because one deletion can stall the disk.

A holder asks for the compaction of its sparsest segments while more than 8% of its closed segments
is garbage. A segment of small payloads must be half garbage, and waits while a member of its shards reports a full tier.
With less than a quarter of its capacity
free, a holder instead compacts just enough to restore that quarter, and waits for segments whose payloads
are still being dropped. From half full, compaction and erasure together rewrite only as much at a time as fits into the reserve.
The copies of segments that reads or uploads still hold take at most 1/32 of the capacity, or one segment.
If the reserve stays used up for 10 s, as after a decrease of `nvme.capacity`, they get a new one beyond the capacity until the regular one is free again.
On the file system, commits leave a headroom of at least 32 MiB for the index and the log, and the space of the largest segment. If other files take that space,
a compaction may use the headroom down to 16 MiB plus 2 KiB for each payload that it moves, provided that it can then finish.
A compaction of small payloads also waits while the device of another member is inside its headroom, and has less free space than its own.
A holder with at most 5% left for commits does not wait if its own device has its headroom, or the other has under 16 MiB ([SPACE-18](../bugs/space-18-compaction-beside-full-disk.md)).
[Placement](../../docs/reference/placement.md) describes migrations and the life of packs.

## Holes

[The design](../design/segment-holes.md) has the rule and its reasons. These thresholds only decide when a holder looks for holes:

- Each applied entry reports the local copies of at least 32 KiB that it has dropped. A deleted payload waits 4 s, so that a read that has just begun can hold its segment.
- The holder ignores those reports for a segment of short-lived payloads or of surplus copies without a hole, because it is usually deleted whole, and its file reused.
- Every 250 ms, the 16 segments with the most dropped bytes get a *pass*, if those are 1/256 of the segment. Holes take from the budget of deletions.
- Before it compacts a segment that is at most 75% garbage and has large payloads, the holder checks all its payloads of at least 12 KiB once. That *search* also finds what a restart or a snapshot has not reported.
  For a segment of surplus copies, it first waits until no upload has changed it for 10 s.
- Compaction counts pending holes as freed for up to 30 s. While space is short, it does not wait for the holes of a held segment.
- With ample space, the 8% of tolerated garbage refer to the size of a segment with its holes, but at most to twice its size without them.
- An incomplete pass is repeated nine times, after 0.1 s and then with doubling delays.
- A segment without a directory, which a crash leaves, gets no holes. The file of a segment with holes is never reused.
