# BACKUP-67: a repeated `skip` skips a backup that has been repaired

**Found by** a model tester, as a clone with `keep` that resumed an interrupted `skip` (`backup/resumed_clone_ignores_keep`). The [first fix](backup-63-to-67-incomplete-backups.md) closed that case, so the script passes.

**Cause.** The remainder existed. A coordinator kept the skipped backups in memory, and cleared them only in the first call of a command. If another node served that call, the first one later planned with the
findings of the earlier command. The same held for objects with damaged rows.

**Fix.** The findings are part of the plan, and the first call of a command starts without any; see [BACKUP-63](backup-63-marked-packs-in-the-plan.md).

**Test.** `repeated_skip_takes_a_repaired_backup_through_any_coordinator`.

**Cost.** None beyond that of BACKUP-63.
