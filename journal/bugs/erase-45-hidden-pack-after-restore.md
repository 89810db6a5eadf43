# ERASE-45: after a restore, `erase` left a pack behind a delete marker

**Found by** a model tester, with MinIO. A plain DELETE hid a pack in a versioned bucket, and the cluster was restored from the backup before that pack. `erase` succeeded, and the noncurrent version had the value.

**Cause.** The restored shard has no row of that pack, and the sweeps listed only current objects.

**Fix.** Each sweep for the objects of another history also lists versions, unless the bucket has none. That covers the packs after a restore, an accepted loss or a forgotten copy, and the unknown backups.
A hidden pack is registered as an orphan, so the usual deletion rule and the holds apply to it.

**Tests.** `listing_of_a_sweep_has_the_packs_behind_delete_markers` covers the listing, with several pages. The simulated archive has no versions, so only the script covers its use in the sweep after a restore.

**Cost.** Each such sweep asks for the versioning state, and lists a versioned prefix twice. Without `s3:ListBucketVersions`, it does not end in a bucket that is known to have versions.

**Limit.** A shard that only the other history had, and all of whose objects are hidden, is found only if a claim records its ID or a higher one has a visible object.
