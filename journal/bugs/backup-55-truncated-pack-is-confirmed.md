# BACKUP-55: `backup` and `restore` confirm a backup with a truncated pack

A model tester found it in 95fe88a6. A payload pack of an earlier backup was truncated while the nodes had the data. The next backup and the restore succeeded, and the value was unreadable.

**Cause.** Both commands compared only the names in their listings.

**Fix.** A pack that is shorter than its row counts as missing, in both commands. A leader compares each object of the newest backup with the size that it has uploaded, and writes a full backup if one differs.
The record has no exact sizes, so a new leader reads the directory of each such object once. That needs no new format.

**Tests.** The scenarios `backup_replaces_each_truncated_object_of_its_chain` and `backup_and_restore_with_a_truncated_pack_are_not_confirmed`.

**Cost.** One GET for each object of the newest backup, once in each term.

**Limits.** Damage that keeps the size still shows only in a drill. The size of a backup of the cluster map is not checked; a restore refuses a truncated one.
