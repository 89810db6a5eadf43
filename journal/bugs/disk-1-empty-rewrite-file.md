# DISK-1: a full disk and a later crash discard the metadata

- **Found by:** A model tester, with `consensus/full_disk_then_kill_discards_metadata.py`.
- **Symptom:** Disks were full for seconds and recovered. After a later crash, the nodes set their index and log aside.
- **Cause:** raft-engine created the next `.rewrite` file, could not write its header, and continued in the previous
  file. Recovery tolerates a preallocated tail only in the last file.
- **Fix:** Before recovery, a last file without a batch is renamed, and it is deleted once the recovery has succeeded.
  That also opens the directories that the release has left in this state. A failed purge now reopens the engine: by its
  code, it has forgotten the deletions of groups, and the next purge would bring their entries back.
- **Test:** `file_of_a_failed_rotation_is_not_corruption`, and `log_survives_a_failure_of_each_operation` in
  `tiermem-storage/tests/file_faults`, which fails each file operation in turn with eight kinds of fault and recovers a
  copy of the files after each step.
- **Cost:** A start reads the last log file whole. On a full disk, the log is recovered again after each failed purge.
- **Notes:** A deletion right after the failed write, as the report proposed, would miss a crash in between and a
  deletion that fails.
