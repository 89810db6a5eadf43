# ERASE-31: without the permissions for versions, a new process left a version of an erased pack

- **Found by:** Two leads from reading, tried on the mock bucket.
- **Symptom:** The bucket refused both calls about versions. With suspended versioning, the deletion succeeded, and the version stayed.
- **Cause:** Only a process that had seen a version ID sent the probe of ERASE-22, and a tombstone never did. By reading, a pack from
  before the versioning also got a delete marker before its deletion failed, which hides it from a sweep, as in ERASE-15.
- **Fix:** If both calls are refused, each deletion and each tombstone first reads the version ID of its object, and sends the probe.
- **Test:** `new_process_without_the_permissions_for_versions_hides_no_version`. Its first case failed without the fix.
- **Cost:** A HEAD, a PUT and a DELETE for each removal in such a bucket. With SSE-C, that HEAD is refused, so deletions need
  `s3:GetBucketVersioning`.
- **Remainder:** If the bucket refuses the probe too, and neither the object nor an earlier reply has a version ID, the deletion is sent,
  because only deletions make space. With enabled versioning it then fails with a warning, but after its delete marker.
