# DISK-4: one failed read truncates the intact log

- **Found by:** A model tester, with `storage/read_error_at_start_truncates_raft_log.py`.
- **Symptom:** One `pread` failed during a start. The entries were gone, also from the quarantine.
- **Cause:** raft-engine truncates its last file after any error of a batch, and skips a file whose `statx` fails. The
  sync marker was checked afterwards.
- **Fix:** The engine uses our own file type. During recovery its truncations change only memory. They are applied once
  no read has failed, every listed file was opened, and the sync marker agrees. A log that is really damaged thus keeps
  its bytes too.
- **Test:** `log_survives_a_failure_of_each_operation` in `tiermem-storage/tests/file_faults`, which without the fix
  also showed a silently missing entry, and `damaged_log_keeps_its_bytes`.
- **Cost:** None.
