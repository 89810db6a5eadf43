# BACKUP-37: `restore --accept-data-loss` failed with a replaced archive service

- **Found by:** A model tester, with `backup/restore_fails_with_replaced_archive_service.py`.
- **Symptom:** Each attempt ended with "the backup is incomplete or has expired", although an earlier backup was complete.
- **Cause:** The selection read only manifests, so each plan took the same backup without its rows. A lost backup of the cluster map
  blocked the restore too. The command also waited for a first backup, which needs `archive take-ownership`.
- **Fix:** With `--accept-data-loss`, the selection skips a manifest without one of its row objects or without its map. With a replaced
  service, the command does not wait for a backup. Nothing changes without that option.
- **Test:** `accepted_loss_of_an_archive_service_restores_earlier_backups` and `accept_data_loss_skips_the_backups_that_need_a_missing_map`
  failed without the fix.
- **Cost:** With that option, a shard that has no loadable backup starts empty, as one with a damaged manifest does. A backup that lacks only
  payloads is still preferred to an earlier one.
