# Test of merged trace records

A model tester read fd0fcb4e, and ran development builds as five separate nodes on a busy machine, with `policy.upload_delay` at 1 s. Each case ran once, unless noted.

## Findings

- [ERASE-61](erase-61-trims-of-merged-records.md), fixed: fast trims of merged records kept an erasure from completing. The script failed in 2 of 2 runs before the fix, and passed in 5 of 5 after it.
  With one trim in 0.75 s, the retries still succeeded.
- ACCESS-26, open: a trim within a merged payload frees no quota until the next erasure, which takes up to 8 hours by default. A tenant trimmed 48 traces of 60 single appends to their last record.
  Its count fell from 2,933,380 to 2,888,068 bytes, a put was refused, and an erasure left 56,068. acfe92bb frees them at once. The design accepts this, but the reference of trims did not name it.
  Counting only the remaining records would reopen [ACCESS-14](access-14-trims-defeat-quota.md). A tenant at its quota could instead start the rewrite of its trimmed payloads.

## What held

Nine writers appended empty, small and 20 KB records to three traces each, and trimmed, deleted and recreated traces and groups. Each read was compared with the state of its version.

| Case | Result |
|---|---|
| Killed and paused nodes, archive restarts, splits, moves, pins, prefetches, exports, backups, erasures and a follower; then a restore and an import (2 runs) | 43,751 commits. Records, offsets, versions and sizes were right. The first run had one mismatch of a start offset; its driver dropped one of two trims of a commit, and was corrected. |
| The same after a rolling upgrade from acfe92bb, a rollback, a second upgrade and `finalize`, with compression and two warm copies | No merge at version 7, and no wrong read |
| Erasures during those writes and expiring traces, with a slow archive and a killed node (2 runs) | 68,638 commits. No file had a record that was trimmed, deleted or expired before the call. Compression was off. Each erasure took about 40 s, as without merges. |
| All nodes destroyed during merges, and restored from the automatic backups (2 runs) | Each group had one of its earlier states. |
| A stalled `ReadStream` and `ExportGroup` of 52 MB across the merge of all records; also with an erasure of another group, or a killed node | Both returned the right bytes. |
| Two warm copies, without the archive and each node in turn | All merged records were readable. |

## Changed tests

The two scenarios in `parts.rs` keep their assertions and timeouts, with records that are too large to merge. They are as strict for those.
The new scenario covers the demotion and promotion of merged records. No scenario there has a trim of cold merged records, or their state after the loss of the leader.

## Not tested, and leads

- Full disks, damaged copies, zones and `declare-lost` were not tested. Holes were not counted.
- By the code, an export of at most 8,000 records and 4 MiB holds no files, so a merge between its plan and its fetch can make it fail with `UNAVAILABLE`. No export failed.
- ERASE-34 presumably applies to merged records too, without any writer. Two attempts did not show it.
