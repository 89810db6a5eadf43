# ERASE-39: `erase` succeeds while a version behind a delete marker has the data

A model tester found this rest of ERASE-31 in 95fe88a6. The bucket refused both calls about versions and the probe, and versioning was enabled just before a restored cluster deleted the backups of its source.

**Cause.** A refused probe counted as proof of no versioning. The DELETE then failed only after its delete marker, which hid the object from the listing of the repeated sweep.

**Fix.** The four deletions of objects that only a listing names run in `run_sweep_deletions`. There, a refused probe fails the deletion before its DELETE. The probe is also sent if the versions can be listed and show no ID, because their deletion may still be refused.
A pack with a row is still deleted after a refused probe, because only deletions make space, and its row repeats the removal until no version is left.

**Test.** `sweep_hides_no_object_behind_a_delete_marker`.

**Cost.** Without `s3:GetBucketVersioning`, a bucket that refuses the probe keeps old backups of the map and the objects of other histories, and `status` warns.

**Limits.** An object that an earlier build has hidden stays hidden. So does one whose bucket gets versioning between the check and the DELETE, if the node lacks the permissions for versions.
