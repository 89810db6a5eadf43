# DISK-16: a transient read error at a start loses acknowledged commits

- **Found by:** A model tester, with `writepath/read_error_at_start_loses_recent_commits.py`.
- **Symptom:** All nodes crashed, and the reads of segments failed for 2 s at the next start. 200 of 200 values were lost, and the nodes
  deleted the intact segments.
- **Cause:** EIO was `Corrupt`, like a failed checksum. The boot took the records of the latest entries for absent, and the locator
  committed lost locations. One bad sector also failed the whole read-ahead of 1 MiB.
- **Fix:** A failed read is `Unreadable`. A boot repeats it. After 2 s it skips only the failing blocks, and only if three other replicas of
  each shard answer, as in [DISK-12](disk-12-bad-sector.md). Otherwise it exits. A holder answers such a read with `Unavailable`, which
  older builds know too, and marks the file as damaged itself. Neither the locator nor a backup thus counts the copy as lost. A write-back
  reads the payloads of a failed batch one by one, and an unreadable payload blocks no later batch.
- **Test:** The scenarios in `read_errors.rs`, of which the first two fail without the fix, and
  `bad_sector_fails_the_recovery_or_hides_only_its_own_payload`. Three of 17 seeds of the simulation now have read errors.
- **Rejected:** An exit after any failed read would let one bad sector prevent every start. Committing the location as damaged needs a new
  kind of entry, because a shard accepts no new reference to a segment of an earlier boot.
- **Cost:** A bad sector in a recent segment delays a start by 2 s. If the only copies of a payload without locations stay unreadable, the
  backups, splits, replacements and erasures of its shard wait ([DISK-20](disk-20-unreadable-unlocated-payload.md)).
