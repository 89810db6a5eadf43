# ARCHIVE-13: with a path in the endpoint, versions were listed at a wrong URL

- **Found by:** A model tester, from the code.
- **Symptom:** With `archive.endpoint = "http://HOST/storage/s3"` and a versioned bucket, the deletion of a pack asked `/storage`
  for its versions. The deletion then fails, or keeps the versions if that URL returns any XML document.
- **Cause:** The first segment of the path counted as the bucket.
- **Fix:** The URL of the bucket is derived from the endpoint and the name of the bucket.
- **Test:** `endpoint_with_a_path_leaves_no_version_of_a_deleted_pack`, which failed without the fix.
- **Cost:** None.
