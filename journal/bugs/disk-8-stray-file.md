# DISK-8: a stray file counts as corruption

- **Found by:** A model tester, with `storage/stray_file_discards_metadata.py`.
- **Symptom:** A temporary file of rsync in `index/tables` made each node set its metadata aside.
- **Cause:** lsm-tree reports an unknown name like a missing table.
- **Fix:** The names are checked first, and the node exits with an error that names the file. The log does the same for
  names that raft-engine would misread.
- **Test:** `stray_file_among_the_tables_is_named_and_is_not_corruption` and `stray_file_is_ignored_or_named`.
- **Cost:** The operator must remove the file.
