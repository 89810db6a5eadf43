# COPY-8: a node of an identical snapshot is accepted

Both cases are fixed in part. Both need a step that the manual forbids.

## The snapshot was killed before its start was confirmed

Shards accepted writes before any disk had recorded the start. A node now drops the Raft messages of data shards until it has flushed
the confirmed start, or hears from an active replica, which proves that not all nodes have restarted. A single restart is not delayed.
`leftover_node_of_an_identical_snapshot_that_was_killed_early_exits` had a linearizability violation without that hold.

It delays the shards after a start of all nodes until the control group has a leader and each node has flushed twice. A shard must
resume without the control group, so the hold ends 5 s after the first message of each peer.

**Open:** A snapshot whose control group confirms no start in that time. The expected failure is
`original_refuses_a_node_of_an_identical_snapshot_that_had_no_control_quorum`. A hold without a limit would bring COPY-6 back.

That case is reported, from cluster version 5 on. Before a shard resumes without a confirmed start, its members flush each other's boot IDs. A node whose stored
boot three of them later deny shows `foreign_directory`; the expected failure checks that, and that a plain restart shows none. It costs a few flushes at
such a start. The node does not exit: three rolled-back or wiped peers deny the boot too, and it may then have the only copy of a write.

## The snapshot has the `--join` of its original

The file `device` now has the serial number or WWID with which the node was last a member. Another one marks copied files, which need
`--moved-from` at a new address. `snapshot_on_another_device_has_copied_files` tests that with given identifiers; it cannot be
compiled without the fix, and no real snapshot was tried. The `inode` file is unchanged, because 86a5a7f compares all of it.

**Open:** A snapshot on a device with the same identifiers, or with none. It has the inputs of that disk after a move, which the
manual allows without an option, so no fix is possible.

## Review

A second model agrees, without a new trial. Turning `foreign_directory` into an exit would stop the node with the only copy of a write
after three rollbacks. Requiring `--moved-from` for every new address would break documented moves.
