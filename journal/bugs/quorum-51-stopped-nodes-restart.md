# QUORUM-51: lost nodes that only the archive listed forget the declaration

**Found by** a model tester. Five such nodes exited with "was declared lost". After a restart behind a partition, they served old values and acknowledged a commit.

**Cause.** `StopLostNode` stored nothing.

**Fix.** A node stores its own ID as lost before it exits, and checks that before its first heartbeat. Since QUORUM-54, this does not affect a node that has reused the ID.

**Test.** `lost_nodes_that_only_the_archive_lists_exit_again_behind_a_partition` failed without the fix. The script passed three times.

**Cost.** The exit waits for an index flush. After 1 s, the node exits without it.
