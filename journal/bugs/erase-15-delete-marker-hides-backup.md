# ERASE-15: in a versioned bucket, an interrupted sweep left old versions of backups

- **Found by:** A model tester, with `storage/sweep_after_restore_keeps_versions_of_backups.py`.
- **Symptom:** Listings of versions failed while the backups of a restore's source expired. A later `erase` printed `erased`, but
  noncurrent versions of the manifests remained.
- **Cause:** Until a boot knew that the bucket was versioned, it sent the plain DELETE first. After a failure, the delete marker hid the
  object from the listing of the repeated sweep.
- **Fix:** A node asks for the versioning state first, and deletes the versions before any plain DELETE. If the bucket refuses to tell
  its state, version IDs in a listing or in earlier replies decide.
- **Test:** `deletion_fails_while_a_version_cannot_be_deleted`, which failed without the fix. It expected a delete marker; it now expects
  none, and has two more cases.
- **Cost:** One more LIST for each deletion without `s3:GetBucketVersioning`.
