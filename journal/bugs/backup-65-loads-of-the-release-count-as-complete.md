# BACKUP-65: shards that 95fe88a6 has loaded count as complete

**Found by** a model tester (`backup/restore_after_upgrade_ignores_skip`). After the upgrade that `skip` demands, the same command took an incomplete backup without a question or a warning.

**Cause.** With `--accept-data-loss`, a node of 95fe88a6 records a shard as loaded without checking its packs, and a later build does not load that shard again.

**Fix.** The first call of such a command replaces any plan, so all shards are loaded and checked again. While a node is older, a restore that is no clone needs `--incomplete-backups keep`.

**Test.** `repeated_restore_keeps_no_result_of_the_earlier_command` covers the replacement. Only the script runs older nodes.

**Cost.** The second load, and the option for older nodes.
