# DISK-3: the run count of the index manifest overflows

- **Found by:** A model tester, with `storage/nearly_full_disk_overflows_index_manifest.py`.
- **Symptom:** After 256 flushes without space for a compaction, a clean restart found the index corrupt.
- **Cause:** lsm-tree stores the number of runs of a level in one byte.
- **Fix:** From 250 runs, a flush fails with `Full` until a compaction has succeeded. That also covers one very long
  compaction.
- **Test:** `index_reopens_after_more_flushes_than_its_manifest_can_count`.
- **Cost:** In that state the Raft log is not truncated, and changes of tokens fail, until there is space for a
  compaction.
