# ERASE-22: version IDs without versioning stopped all deletions

- **Found by:** A model tester, with `storage/version_ids_without_versioning_stop_deletions.py`.
- **Symptom:** With only the four documented permissions, no DELETE succeeded, and `status` claimed that the bucket had versioning.
- **Cause:** The fix of ERASE-15 took a version ID in any reply as proof of versioning.
- **Fix:** If both calls about versions are refused, a node uploads and deletes an empty object. The bucket has versioning if that
  leaves a delete marker, or if only earlier objects have version IDs. ERASE-26 covers a full bucket.
- **Tests:** `version_ids_without_versioning_need_no_permission_for_versions` failed without the fix.
  `suspended_versioning_needs_the_permissions_for_versions` keeps the opposite case.
- **Cost:** One PUT and one DELETE for each deletion in such a bucket. A versioned one without the permissions keeps the empty
  versions of the first probes of each boot. A policy that refuses the probe with 403 counts as versioning.
- **Failed attempt:** A DELETE of an absent key would need no PUT, but MinIO creates no marker for it.
