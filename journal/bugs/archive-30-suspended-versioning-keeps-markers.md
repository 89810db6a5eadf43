# ARCHIVE-30: with suspended versioning, deleted claims and markers left delete markers

- **Found by:** A model tester, with `storage/suspended_bucket_keeps_delete_markers.py`.
- **Symptom:** On MinIO, 40 moves left 39 delete markers.
- **Cause:** No reply showed the versioning, and only the deletion of a pack asked for it.
- **Fix:** The deletion of a claim or a sequence marker asks too, at most every ten minutes.
- **Test:** The suspended case of `deleted_claim_leaves_no_version_unless_the_bucket_refuses_that` failed without the fix.
- **Cost:** One GET in ten minutes. It needs `s3:GetBucketVersioning`.
