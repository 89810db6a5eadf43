# BACKUP-63 to BACKUP-67, and ERASE-50: gaps in the fixes of BACKUP-54 and ERASE-12

**Found by** a model tester, in the unreleased fixes.

| Bug | Cause | Fix |
|---|---|---|
| BACKUP-63: `skip` took an earlier backup with the same damaged pack. | Only the rows of the newest backup mark that pack, and a load reads only marked packs. | The checking node remembers the marked packs, and reads them in its later loads. |
| BACKUP-64: `skip` discarded a backup whose pack had been put back. | The nodes kept their results for the next command. | With `--accept-data-loss`, a new command discards the plan of an earlier one, unless a node has started. |
| BACKUP-65: shards that 95fe88a6 had loaded counted as complete. | The same, and older nodes do not check. | The same. While a node is older, the restore also needs `keep`. |
| BACKUP-67: a clone with `keep` resumed the plan of `skip`. | The same. | The same. |
| BACKUP-66: the refusal left the claim of a copy. | It bypassed the cleanup of the other refusals. | It deletes the claim and the plan. |
| ERASE-50: during an upgrade, `erase` named a boundary that groups still used. | A node that refused the call counted as one without such a group. | Without an answer from each shard of the namespace, the boundary is reported as unchecked. |

**Tests.** The scenarios `skip_selects_no_earlier_backup_with_the_same_damaged_pack` and `repeated_restore_keeps_no_result_of_the_earlier_command`, and the unit test
`boundary_is_unchecked_unless_a_replica_has_answered`. Only its script runs BACKUP-65 with older nodes. The script of ERASE-50 accepts the report of unchecked boundaries only while no replica of the shards is upgraded.
Two older scenarios polled with `restore_id` 0, against the documentation of that field, and now pass it on.

**Cost.** A repeated restore with `--accept-data-loss` loads all shards again.

**Limits.** `skip` does not print how far a shard went back, and can take a backup that is older than the retention if a chain still builds on it.

These fixes kept findings in memory, which left a part of [BACKUP-63](backup-63-marked-packs-in-the-plan.md) and of [BACKUP-67](backup-67-coordinator-keeps-skipped-backups.md). The findings are now in the plan.
