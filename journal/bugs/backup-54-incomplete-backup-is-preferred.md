# BACKUP-54: `restore --accept-data-loss` prefers an incomplete backup to a complete one

A model tester found it after the loss of an archive service, and another after an accepted loss. The restored shard had rows whose payloads were missing, although an earlier backup was complete.

**Cause.** The selection reads no rows, and with that option the load skipped its check of the packs.

**State.** It is open. The scenario `accepted_loss_of_an_archive_service_restores_earlier_backups` is its expected failure. The reads of the missing payloads fail, and `--at` selects the earlier backup.

**Failed attempts.** Always taking the newest complete backup: with a long retention, one missing pack would roll a whole shard back by days. Taking it if that harms fewer groups: the script of BACKUP-59 then lost 7 more writes than the survivors had.
Taking it if no intact group has a newer payload: that lost data (BACKUP-60), and was reverted.

**What a fix needs.** A comparison of all rows of both backups, or a merge that takes single groups from the earlier one.
