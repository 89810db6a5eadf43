# DISK-11: a disk that fills during a log rewrite stops the node

- **Found by:** A model tester, with `consensus/full_disk_during_log_rewrite_stops_node.py`.
- **Symptom:** The node exited during an erasure pass.
- **Cause:** The rewrite of raft-engine unwraps its errors, and the panic was fatal.
- **Fix:** A panic for lack of space in a write is `Full`, and the engine is reopened. A failed fsync stays fatal,
  whatever its error number.
- **Test:** `log_survives_a_failure_of_each_operation` in `tiermem-storage/tests/file_faults`.
- **Cost:** None.
