# QUORUM-29: an accepted loss overlooks the nodes that have joined meanwhile

**Found by** a model tester. Two nodes were cut off while three new ones replaced the other voters. A loss that the two then accepted
split the cluster, and clients of the majority followed the map to the old values.

**Cause.** The command required answers from all nodes in a map that lacked the new ones. The two also refused their heartbeats.

**Fix.** A node that the survivors do not know counts like any silent node: it must answer, or be named.

- A running node makes itself known by its heartbeats (QUORUM-33).
- The claim on the archive lists all nodes. Without a control leader, the command reads it, and is refused if the archive does not answer.
- If both fail, a survivor exits once it is called by a node that proves a control quorum without the loss. That separates the two clusters.

**Tests.** `accepted_loss_needs_answers_from_nodes_that_only_the_archive_lists`, `nodes_that_only_the_archive_lists_can_be_named` and
`survivors_exit_when_an_overlooked_quorum_calls_them` failed without the fix. The script passed three times, also with `--outage`.

**Cost.** Accepting a loss without a control quorum needs the archive, or an empty one. Each join or declaration replaces the claim. The fix
needs cluster version 5.

**Remainder.** QUORUM-36.
