# Tester report: holes in segments, and streamed read-backs

A model tester read 79f38710 to 26555bf5 and c1f075e4, and ran the unchanged programs as five to eight processes, once for each row.
It found no loss, no wrong answer and no erased byte that remained.

## Fixed

- [DISK-24](disk-24-allocated-holes-after-accepted-loss.md): after an accepted loss, a healthy cluster counted 67 copies that were zeros.
- [DISK-25](disk-25-repeated-reports-of-holes.md): each read of a referenced hole added a log entry.

## What held

The usual load had 700 groups with values of up to 700 kB. It overwrote, deleted, appended, demoted, and promoted right after demotions, and it compared each read with a model.
The scrub read all segments every 6 s. At the end, 12 groups were erased, and all files were searched for a marker that recurs every 700 bytes of their values.

| Case | Result |
|---|---|
| ext4: power losses of one and of all nodes, kills, pauses, splits, a join, backups and an export; also with merged trace records | No wrong read, false damage or marker. After the erasure, the used bytes equaled the allocated ones. |
| btrfs with compression: kills and a split | The same |
| tmpfs: rolled-back and copied directories, a deleted index, a drain, a join, a pause and a split | No wrong read or marker, and the scrub found no damage |
| Two nodes on which `fallocate` fails with `EOPNOTSUPP` | They compacted, and the others punched. |
| Streams of up to 45 MiB that took 12 s while their value was overwritten, deleted or moved, beside exports and backups; then a restore | All 28 streams and all restored groups were right. |
| A full ext4, deletions, and then another program that took the remaining space | Holes freed the space without compaction. |
| acfe92bb, the new build, a rollback, the new build and `finalize`, under load | No hole before `finalize`. The old build then refused to start. |
| Zeros in a live payload or in one or both frames of the hole record; a record truncated by 4 or 8 KiB | The scrub found all five, and they were repaired. |
| Copies of all directories without their holes, of up to 1.5 times `nvme.capacity` | The used space returned to its earlier level within 30 s. |
| An accepted loss that restored references to holes | Intact copies replaced them. Without any, reads failed, and `status` named the groups. |
| Demotions of 300 small groups and one of 330 MB, after two thirds of the packs were flipped, truncated, deleted, zeroed or swapped; twice with a kill | All values were readable from the archive. |

The change of the holes weakened no existing test. The tests of c1f075e4 were not reviewed.

## Unconfirmed leads

- After an accepted loss, each start reads the directory and the record of a segment once for each such shard that refers to it. Only the valid length is shared between the shards.
- A crash between the write of a directory and the truncation of a reused file can leave the old trailer. If that has the offset of the new directory and the file is longer,
  the hole record is written after the directory but read at the end of the file. Its holes would look like damage, and be repaired.
- A search frees a deleted payload without the delay of 4 s that protects a read which has just begun. That read would restart or fail, as after the deletion of a segment.
- A read of a missing or corrupt segment still proposes `MarkDamaged` each time, as in acfe92bb.
- The manual does not say that a copy of a node directory should keep files sparse. Without that, it can need several times `nvme.capacity` for a while.
