# BACKUP-43: `tiermem backup` failed with an outdated error of a slow archive

- **Found by:** A model tester, with `operations/backup_reports_stale_archive_error.py`. The fix of BACKUP-28 caused it.
- **Symptom:** After an outage of 7 s, the command failed at its `--timeout` of 10 s.
- **Cause:** Polls repeated the last error until a retry had succeeded, which takes more than 10 s on a slow archive.
- **Fix:** Once the archive has answered a GET during a retry, polls report progress. That holds for two retries of a request, so an
  archive that only refuses writes is still reported.
- **Test:** `polls_succeed_during_a_slow_retry_after_an_outage` failed without the fix.
- **Cost:** A partial outage is reported two retries later. After those, its error still repeats until a retry succeeds.
