# QUORUM-31: after an accepted loss in the control group, the cluster counts as a copy

**Found by** a model tester. The cluster wrote no backups until `take-ownership`.

**Cause.** The lost nodes had replaced the claim on the archive, and the map of the survivors lacked the new ID.

**Fix.** A claim names the identity of its cluster and its latest accepted loss. The control leader marks a foreign claim of the same identity from before the loss. A running writer
sees the mark within 4 s and replaces the claim. After 10 s without that, the leader adopts it, and sweeps the packs and backups of the dropped history.

**Rejected.** Adopting at once would let a snapshot of two nodes take the ownership from its running original.

**Tests.** `cluster_keeps_the_ownership_after_an_accepted_loss_of_its_claim` failed without the fix.
`accepted_loss_in_a_snapshot_leaves_the_ownership_with_the_running_original` guards the old behavior. The script passed three times. It failed on a first
version, whose status was healthy during the wait.

**Cost.** Uploads and backups wait for about 15 s, with the problem `claim_unverified`. If the original is stopped, an identical snapshot that
accepts a loss becomes the owner: nothing distinguishes that from a real loss. The fix needs a claim of cluster version 5.
