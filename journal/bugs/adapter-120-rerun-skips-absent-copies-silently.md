# ADAPTER-120: a rerun of the migration reported absent copies as unchanged

- **Found by:** A model tester, with `adapters/migration_rerun_skips_expired_copies_silently.py`.
- **Symptom:** A namespace TTL deleted migrated threads and was removed. A rerun exited with 0, without a copy or a warning.
- **Cause:** The warning of ADAPTER-115 required a TTL at the time of the rerun.
- **Fix:** A rerun warns with the count of the copies that stay deleted, and with the remedy.
- **Test:** `test_rerun_reports_absent_copies_without_a_namespace_ttl`, seen to fail without the fix.
- **Cost:** Deletions by the application cause the warning too.
