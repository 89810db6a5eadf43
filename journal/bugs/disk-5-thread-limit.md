# DISK-5: a thread limit counts as corruption

- **Found by:** A model tester, with `consensus/thread_limit_at_start_discards_metadata.py`.
- **Symptom:** Under a low thread limit every node set its metadata aside, and the next start deleted that quarantine.
- **Cause:** Every panic of a recovery counted as corruption, and a quarantine replaced the previous one.
- **Fix:** A panic with an error of the operating system is classified as that error, in the log and in the index. A
  quarantine is replaced, or deleted by an erasure pass, only after all replicas of the node are active; until then
  later ones become its numbered subdirectories. A node whose data directory has been moved or unmounted exits instead
  of recreating it.
- **Test:** `log_survives_a_failure_of_each_operation` in `tiermem-storage/tests/file_faults` with a failing
  `pthread_create`, `quarantine_keeps_segments_and_earlier_metadata_until_the_node_has_caught_up` and
  `quarantine_does_not_recreate_a_moved_directory`.
- **Cost:** Several quarantines can take space until the next erasure pass.
- **Notes:** An intact index beside a damaged log is kept in the quarantine, but no replica starts from it.
