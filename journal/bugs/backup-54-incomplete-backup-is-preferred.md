# BACKUP-54: `restore --accept-data-loss` prefers an incomplete backup to a complete one

**Found by** a model tester after the loss of an archive service, and by another after an accepted loss. The restored shard had rows whose payloads were missing, although an earlier backup was complete.
The restore said nothing, and the restored cluster deleted that backup an hour later.

**Cause.** The selection reads no rows, and with that option the load skipped its check of the packs.

**Fix.** The load always checks the packs, and reports the incomplete shards. If one of them has an earlier backup, the restore fails before any node starts, and names the shards and both choices.
`--incomplete-backups keep` takes the newest backups. `skip` excludes the incomplete manifests and loads again, until each shard has a complete backup or none remains; then it takes its newest one.
The command names the shards that it has rolled back, and those that stay incomplete. A clone deletes nothing, so it keeps the newest backups by default.

**Failed attempts.** Always taking the newest complete backup: with a long retention, one missing pack would roll a whole shard back by days. Taking it if that harms fewer groups: the script of BACKUP-59 then lost 7 more writes than the survivors had.
Taking it if no intact group has a newer payload: that lost data (BACKUP-60), and was reverted.

**Not built.** An earlier value for a single object would put its group at no committed version, and turn a failed read into a wrong answer. An earlier state for a single group drops its intact later
objects and undoes its deletions, which is the same guess on a smaller scale. To combine both backups, keep the newest, and copy objects from a clone.

**Tests.** The scenario `operator_chooses_between_an_incomplete_backup_and_an_earlier_one`. `accepted_loss_of_an_archive_service_restores_earlier_backups` is no expected failure any more.
It and the script pass `skip` only after the restore has asked for it. The scripts of BACKUP-59, BACKUP-60 and DISK-19 pass `keep`. Their checks are unchanged.

**Cost.** Such a restore needs one more option, also if the earlier backups lack the same pack. `skip` loads all shards again for each step back, and rolls the intact groups of an affected shard back too.
A coordinator of 95fe88a6 does not ask, and the client refuses `skip` with it.
