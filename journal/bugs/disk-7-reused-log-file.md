# DISK-7: a reused log file stays behind the active one

- **Found by:** A model tester, with `storage/full_copy_on_write_disk_discards_metadata.py`.
- **Symptom:** A btrfs with a snapshot was full for 2 s. After a later crash, the nodes set their metadata aside.
- **Cause:** raft-engine renamed a reusable file to the next number, could not overwrite its header, and continued in
  the previous file.
- **Fix:** As for DISK-1. The batches of a reused file have the signature of another file number, so it counts as a file
  without a batch. A new file is truncated, so that such a leftover cannot keep erased entries.
- **Test:** `file_of_a_failed_rotation_is_not_corruption`.
- **Cost:** None.
