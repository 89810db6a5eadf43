# QUORUM-69: a dropped child returns without a quorum

**Found by** a model tester. A node with the child of a dropped split started right after `declare-lost --accept-data-loss`. Then 4 of 10 groups stayed unavailable.

**Cause.** Until the control group resumes, all maps have the same `resume_term`. The survivors thus adopted the newer map of that node, and resumed from it.
The command had not known the child, and so had accepted no loss for it.

**Fix.** A node that has the loss ignores a map, and the declarations of its sender, if `ClusterMap::lacks_dropped_split` holds. That equals the loss of those messages,
so the early return becomes the late one of QUORUM-65. A running `declare-lost` still adopts such a map, because it must ask all nodes in it.

**Test.** `replica_that_returns_before_the_control_group_resumes_adds_no_dropped_child` failed without the fix. The script failed in five of six runs without it, and
passed three times with it.

**Cost.** The other changes in such a map, such as revocations, are dropped too, as after a late return.

**Not covered.** The map is still adopted if a survivor that is not `up` is a replica of the child, because its log may have the split. See `open-leads.md`.
