# QUORUM-60: `upgrade finalize` is refused for a lost node although the cluster is healthy

**Found by** a model tester, as a lead. On real processes, 8 of 8 commands directly after `healthy` were refused.

**Cause.** The command waited for the end of the moves in the map, which the balancer records later than the replacement.

**Fix.** As for a drained node, it suffices that no replica reports the lost node as a member or a holder.

**Test.** `upgrade_is_finalized_as_soon_as_the_cluster_is_healthy_after_an_accepted_loss` failed without the fix.

**Cost.** One more round of calls after an accepted loss at cluster version 4.
