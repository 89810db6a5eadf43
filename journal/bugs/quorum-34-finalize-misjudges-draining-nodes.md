# QUORUM-34: `upgrade finalize` judges a draining node by the moves of the map

**Found by** a model tester: the script of QUORUM-21 failed in 1 of 9 runs.

**Cause.** `node drain` returns when the node is empty, but its move stays in the map until all five voters are active and their leader has reported that. A rolling restart
delays the report. Conversely, the moves omit the target of a redirected move, which may still be a voter.

**Fix.** A draining node counts as drained if the newest replica of each shard has it neither as a member nor as a holder. The moves count only for a shard without a report.

**Tests.** `upgrade_ignores_a_drained_node_before_its_move_has_finished` failed without the fix. The converse did not reproduce in the simulation, where another move
still named the node; `activation_waits_for_the_replacement_of_draining_and_lost_nodes` has it as a unit test.

**Cost.** With a draining node, `upgrade status` and `finalize` send one more call to each node.
