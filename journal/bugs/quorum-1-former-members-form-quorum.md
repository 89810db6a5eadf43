# QUORUM-1: former members form a second quorum

Two model testers found it. Two replaced voters returned with a third on a rolled-back disk, after the other two had
been declared lost. They elected a leader, served stale reads, and acknowledged commits that were lost.

**Cause.** The quorum of all voters combined an old membership with the current lost nodes. A lost node was excused in
configurations that had ended long before. A wiped former member had the same effect, since it votes for any candidate.

**Fix.** Each group has a commit floor. A replica whose log is below it has no quorum, and other replicas, also empty
ones, ignore its requests. Leaders record their configurations as floors in the map, and health waits for that. A
declaration carries the newest applied entries of all reachable nodes as floors, on each path by which it spreads. A
node now also flushes a changed map if it has no replica.

The floor is compared with the log, not with the applied configuration: after a power cut, no voter may know that the
entry is committed.

**Tests.** `former_voters_and_a_rolled_back_disk_form_no_quorum`, with lost and with wiped nodes. The new `model
membership` has counterexamples `--without declaration-floor` and `--without map-floor`, and none with all rules. It is
a separate, coarser model, because the restart model already fails to finish with one replacement and two data losses.

**Limit.** The model first reset the budget of two data losses although a former member with a rolled-back disk had not
rejoined, and found five former members on their first disks. No node can tell that from a power cut, so such a disk
counts until its node is up again.

**Cost.** Up to two more map changes for each moved replica, and about 15 bytes for each shard in every map delta. The
fix needs cluster version 5.

**Review of the limit.** A second model checked it. The argument holds, but the added words do narrow the assumption: `status` is healthy while a replaced node is down, so
three such disks could be rolled back one at a time within the old wording. `former_voters_with_three_rolled_back_disks_form_no_quorum` shows the second quorum, as QUORUM-37.

- The survival of two machine failures is unchanged. The entry that ends a configuration is on three of its disks, so a second quorum needs three disks that have lost it at the same time.
- The rule is the one that already held for an undetected corrupt file.
- The promise that an old disk catches up before it answers does not hold in this case. The five isolated nodes have the inputs of a shard after a power cut, which must serve without the
  control group and the archive. A check with either would break that promise instead.
- An unhealthy status while any replaced node is down would restore the old wording, but prevent nothing, and stop the documented rolling restart.
