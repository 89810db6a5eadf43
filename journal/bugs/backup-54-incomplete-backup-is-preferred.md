# BACKUP-54: `restore --accept-data-loss` prefers an incomplete backup to a complete one

A model tester found it after the loss of an archive service, and another after an accepted loss. The restored shard had rows whose payloads were missing, although an earlier backup was complete.

**Cause.** The selection reads no rows, and with that option the load skipped its check of the packs.

**Fix.** The first replica of each shard compares its backup with the earlier ones (`restore/fallback.rs`). It reports an earlier, complete backup if only groups that lack a payload have been written since.
Once all nodes have loaded, the coordinator plans again with all such replacements.

**Rejected.** Always taking the newest complete backup: with a long retention, one missing pack would roll a whole shard back by days. Taking it if that harms fewer groups was built first: the script of BACKUP-59 then lost 7 more writes than the survivors had.
Taking single groups from the earlier backup would lose least, but needs a merge of the rows of two backups.

**Tests.** The scenario `accepted_loss_of_an_archive_service_restores_earlier_backups`, which was the expected failure, and `accepted_loss_restores_a_complete_backup_unless_an_intact_group_has_changed`.

**Cost.** With that option, a restore lists the packs, and loads everything twice if a backup is replaced.

**Limits.** If an intact group has been written since, the incomplete backup stays, and the reads of its missing payloads fail; `--at` selects the earlier one. Only the backups of the shard that wrote the selected one are compared, not those of its ancestors. Deletions since the earlier backup do not count as changes.
