# ERASE-11: `erased` left the writes that an accepted loss had dropped

**Found** as a lead from the code, and then by a model tester (`backup/erase_after_accepted_loss_keeps_discarded_group`).

**Symptom.** A group was written and backed up only on nodes that were then declared lost. After `erased`, the archive had it.

**Cause.** As in ERASE-3: the shard did not have the group, so it recorded no deletion.

**Fix.** A shard records one deletion for each accepted loss (`RecordDroppedWrites`). Its pass waits until dropped splits have been
repeated and a new backup exists, lists the packs, and then continues as after a restore.

**Rejected.** Listing the packs at the `Resume` could delete those of an intact child before its split is repeated.

**Test.** `backups::erasure::erasure_removes_the_writes_that_an_accepted_loss_has_dropped` failed without the fix.

**Cost.** One pass with a listing and two backups for each such shard, a third of the deadline after the loss.
