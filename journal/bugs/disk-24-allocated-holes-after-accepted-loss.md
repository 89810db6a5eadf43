# DISK-24: the audit skips the holes of a copied directory

**Found by** a model tester, who rewrote the segments of the survivors before an accepted loss, as a copy without `--sparse` does.

**Cause.** The audit read the hole record only if the file had unallocated blocks. In such a copy the holes are allocated zeros, which the record still excuses.
So neither the check after a restart nor the scrub found the references that the loss had restored, and the shard counted those copies until a read met them.

**Fix.** In a shard that has had an accepted loss, the audit reads the record of each segment.

**Test.** `reference_to_an_allocated_hole_after_an_accepted_loss_is_repaired`.
