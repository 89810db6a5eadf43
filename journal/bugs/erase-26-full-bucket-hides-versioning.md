# ERASE-26: a full bucket hid suspended versioning

- **Found by:** A model tester, with `storage/full_bucket_hides_suspended_versioning.py`. The fix of ERASE-22 caused it.
- **Symptom:** `erase` succeeded, and the pack stayed as a noncurrent version.
- **Cause:** A refused probe counted as no versioning.
- **Fix:** It counts so only if the last conclusive probe of that process did. Otherwise the deletion fails.
- **Tests:** `suspended_versioning_needs_the_permissions_for_versions` has the refusals too, and failed without the fix. In
  `version_ids_without_versioning_need_no_permission_for_versions`, they now follow a successful probe.
  For a new process that has seen a version ID, it asserts the error, the kept pack, and the deletion once the bucket accepts the probe.
- **Cost:** A bucket as in ERASE-22 that refuses even an empty object before the first probe needs space or `s3:GetBucketVersioning`.
