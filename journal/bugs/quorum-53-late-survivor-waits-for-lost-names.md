# QUORUM-53: a late survivor waits for nodes that were declared lost by name

**Found by** a model tester. A survivor that had missed the command had one of these nodes as a voter. No group had a quorum until the command was repeated.

**Cause.** Only the resumption of the control group mapped the names to IDs, and it needed that quorum.

**Fix.** Each node does so with its own map, whenever it adopts a map or a declaration.

**Test.** `late_survivor_does_not_wait_for_nodes_that_were_lost_by_name` failed without the fix. The script passed three times.

**Cost.** None known.
