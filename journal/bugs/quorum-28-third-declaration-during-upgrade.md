# QUORUM-28: during an upgrade, the third `declare-lost` demands `--accept-data-loss`

**Found by** a model tester, as a regression of the fix of QUORUM-25, in a healthy cluster with two retired nodes.

**Cause.** Nodes of 86a5a7f send no report. A shard without a report counted every lost node as a missing voter.

**Fix.** At cluster version 4, only the replicas and move sources in the map count. QUORUM-25 thus needs version 5.

**Test.** `third_retired_node_needs_no_accepted_loss_during_an_upgrade`.

Nodes of 86a5a7f can no longer connect, so the code for a mixed cluster and its unit test are [deleted](../design/cluster-versions.md#builds-of-version-4).
