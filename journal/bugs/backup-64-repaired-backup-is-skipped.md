# BACKUP-64: a repeated restore skips a backup whose pack has been put back

**Found by** a model tester (`backup/repeated_restore_skips_repaired_backup`). After the repair, the command still asked for a choice, and `skip` rolled the shard back.

**Cause.** The refusal left the plan on the nodes, which kept the results of their loads for the next command.

**Fix.** The refusal discards the plan. With `--accept-data-loss`, the first call of a command also replaces any plan, unless a node has started.

**Test.** `repeated_restore_keeps_no_result_of_the_earlier_command`.

**Cost.** A repeated restore with `--accept-data-loss` loads all shards again. The first form of this fix caused [BACKUP-68](backup-68-overlapping-restores.md).
