# BACKUP-59: the runbook for a lost shard rolls back other shards

A model tester found it in 95fe88a6. With ten nodes, the loss of the five members of one shard left seven others without a quorum. `backup` skipped them, and the restore returned them to their earlier backups.

**Cause.** The runbook did not resume those shards before the backup, although `status` advises that.

**Fix.** It now starts with `declare-lost --accept-data-loss` and the replacements.

**Tests.** The scenario `runbook_for_a_lost_shard_keeps_the_writes_of_the_shards_with_survivors` reads the runbook, and fails without that step. The script also follows the new step if the runbook has it, and then requires of the restored cluster as many new values as the survivors could read.

**Not done.** `backup` still counts the skipped shards without naming all, and `restore` prints only the time of its newest backup.
