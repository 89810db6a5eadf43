# ERASE-52: the audit log of a backup had the names in shard boundaries

Found by a model tester of the fix of ERASE-51 (`operations/audit_log_of_backup_has_group_name`). Class: leak. 95fe88a6 has it too.

**Cause.** The audit log had each request except `SplitShard`, and the cursor of `CreateBackupRequest` has boundary keys.

**Fix.** The request of `CreateBackup`, which has only that cursor, is not logged.

**Test.** `test_log_of_a_split_has_no_group_name` now also runs a backup.

**Cost.** None. The polls of one command are now equal, so they give one event.
