# BACKUP-69: a clone rolls a shard back without the warning

**Found by** a model tester (`backup/restarted_coordinator_omits_rollback_warning`).

**Cause.** The skipped backups were only in the memory of the coordinator, and only the response of the call that starts the nodes named the shards.

**Fix.** The list follows from the plan; see [BACKUP-63](backup-63-marked-packs-in-the-plan.md). Because that one response can be lost, the response that announces a plan names the shards too
(`planned_rollback_shard_ids`). No call starts the nodes unless its client has received that response.

**Test.** `restarted_coordinator_reports_the_rolled_back_shards`.

**Cost.** The command prints one more warning for each plan that skips a backup.

**Limit.** A command that is repeated after all nodes have started only warns that an earlier one has restored them.
