# ARCHIVE-24: the versions of deleted claims accumulated

- **Found by:** A model tester, with `storage/deleted_claims_block_versioned_bucket.py`.
- **Symptom:** With the versions of 1,200 days, the listing of the claims timed out, and uploads failed.
- **Cause:** Only the deletion of a pack deleted its versions.
- **Fix:** So does that of a claim or a sequence marker, if the bucket has shown versioning. A refusal is ignored, because they hold no user data.
- **Test:** `deleted_claim_leaves_no_version_unless_the_bucket_refuses_that` failed without the fix.
- **Cost:** A LIST and two DELETEs for each such deletion in a versioned bucket. The versions that earlier builds have left stay.
