# QUORUM-54: dropped declarations apply to the nodes that reuse their IDs

**Found by** a model tester. A stopped node knew of three lost nodes whose joins an accepted loss then dropped. At its return, the three replacements exited as lost.

**Cause.** Declarations spread by node ID, which is unique only within one history.

**Fix.** A node adopts a declaration only if its own map has the same name for that ID, and forgets one when a map gives the ID to another node.
A map delta across an accepted loss removes the nodes of the dropped history.

**Rejected.** Skipping IDs after a loss would change the effect of `Register`, and two histories could still skip to the same ID.

**Test.** `dropped_declarations_do_not_apply_to_nodes_that_reuse_their_ids` failed without the fix. The script passed three times.

**Cost.** None known. A replacement with both the ID and the name of a lost node still exits. The fix needs cluster version 5.
