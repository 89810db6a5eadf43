# ARCHIVE-7: a slow upload to MinIO never completes

- **Found by:** A model tester, with `storage/slow_upload_to_minio_never_completes.py`.
- **Symptom:** Each PUT that took over 5 s failed.
- **Cause:** The liveness probe asked for the key of the upload, which MinIO locks.
- **Fix:** It asks for another key.
- **Test:** `slow_upload_completes_on_a_service_that_locks_its_key`.
- **Cost:** None.
