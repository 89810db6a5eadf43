# BACKUP-46: damaged rows blocked `restore --accept-data-loss`

- **Found by:** A model tester, with `backup/damaged_full_backup_blocks_restore.py`.
- **Symptom:** Each attempt ended with "the backup is incomplete or has expired".
- **Cause:** The selection reads only manifests, so each plan took the same backup with damaged rows.
- **Fix:** A load reads such an object twice, and names it in its error. With that option, the coordinator then selects again, without the
  backups that need the object. Reading all rows in the selection would exceed the timeout of a call.
- **Test:** `accept_data_loss_skips_the_backups_with_damaged_rows` failed without the fix.
- **Cost:** The load starts again for each damaged object. The coordinator keeps them only for one command, so a repeated command finds them again.
