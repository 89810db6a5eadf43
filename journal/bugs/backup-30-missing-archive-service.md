# BACKUP-30: `restore` ignored a missing archive service

- **Found by:** A model tester, with `backup/restore_ignores_missing_archive_service.py`.
- **Symptom:** Without the service that had the newest manifest, it restored an older backup, and a confirmed write was absent.
- **Cause:** Only members of a cluster checked the markers of the services.
- **Fix:** Each plan is created between two such checks. `--accept-data-loss` passes them only if an empty service replaces the lost one.
- **Test:** `restore_refuses_an_archive_without_one_of_its_services` failed without the fix.
- **Cost:** Two GETs and at most two LISTs for each plan.
