# BACKUP-72: a restore to an earlier time revived a revoked token

- **Cause:** `restore --at` took the tokens from the cluster map of that time.
- **Fix:** It keeps only those that the newest backup of the map also has, and continues the token IDs from there. If that backup is damaged, a revocation may be unknown, so the restore needs `--accept-data-loss`, and then uses the newest readable one.
- **Test:** `restore_to_an_earlier_time_revives_no_revoked_token`.
- **Cost:** One more GET for each plan with `--at`. A tenant that was deleted later returns without its tokens.
- **Limit:** A revocation in the last 10 s of the source may be in no backup.
