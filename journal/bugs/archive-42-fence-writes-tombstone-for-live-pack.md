# ARCHIVE-42: a fence writes a tombstone for a pack in use

A model tester found it in 95fe88a6. After one failed PUT and a successful retry, the documented merge of two services lost 10 to 16 of 90 values. On a service that ignores `If-None-Match`, the node itself emptied all 20 packs.

**Cause.** An upload with an unanswered request stays open although it has succeeded, so it is fenced. The tombstone went to every service, and only the precondition kept it from the one with the pack.

**Fix.** `fence_upload` writes nothing if any service has the object, which also covers backups, and a migration skips the packs that have a row. Their deletion writes the tombstone, as before.
Erasure still needs the precondition, so each node probes it with its uploads (`precondition_probe.rs`), and refuses them if a service creates one object twice. A failed probe changes nothing.
Existing archives keep their tombstones, so the manual now merges in two steps, which never prefer an empty object.

**Tests.** `fence_of_a_stored_pack_writes_no_tombstone_to_another_service`, and the scenario `service_that_ignores_preconditions_takes_no_pack`.

**Cost.** One HEAD for each fence, and one PUT for each service in ten minutes from a node that uploads. A cluster on a service that ignores the header no longer archives or backs up. It could not be restored either, which was BACKUP-61.

**Not done.** The cluster does not remove the tombstones that earlier builds have left beside live packs, because that would race with the deletion of those packs.
