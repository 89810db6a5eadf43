# ERASE-43: `erase` succeeds while a pack behind a delete marker has the value

A model tester found it in 95fe88a6. In a versioned bucket, a plain DELETE from outside had hidden a pack with live payloads. `erase` succeeded, and the noncurrent version kept the value.

**Cause.** The pass took a 404 as proof that the bytes were gone.

**Fix.** After a 404, the pass sends a HEAD. If the reply names a delete marker, the pack is marked as damaged and stays pending, and `erase` names it. Its version is not deleted, because it may be the only copy of other payloads.
The header needs no permission for versions.

**Tests.** `pack_behind_a_delete_marker_is_told_from_a_lost_one` covers the detection. The simulated archive has no versions, so only the script, with MinIO, covers the waiting pass.

**Cost.** The erasure waits until the operator removes the marker, or deletes the unreadable objects.
