# BACKUP-71: `restore --cluster-id` in upper case failed, and left a claim

**Found by** a model tester (`backup/restore_with_uppercase_cluster_id_fails`).

**Cause.** The selection parsed the ID, but the later calls compared its text with the lower-case form. The command thus took its own plan for that of another one.

**Fix.** Both compare the parsed ID.

**Test.** `restore_accepts_a_cluster_id_in_upper_case`.

**Cost.** None.
