# ZONE-8: the balancer moves a third voter to nodes whose stop has been approved

**Found by** a model tester (`zones/balancer_moves_voters_to_planned_stop`). After `can-stop --defer-repairs` and the stop, all reads failed.

**Cause.** The balancer ignored planned stops when it chose a target, and `can-stop` sees only the present members, not the targets of the moves in the map.

**Fix.** No move for the balance or for a drain replaces a running voter with a node that has a planned stop, if two voters are absent during that stop already. Nodes stop together if their planned stops have
the same end time, so the stops of earlier zones do not count. From cluster version 7, the control group also skips such a move if it was planned before the stop. `PlanStop` is refused, or cancelled again, if its
nodes have a majority of the desired replicas of a group. The repair of a failed node is never delayed.

**Tests.** `no_move_gives_the_nodes_of_a_planned_stop_a_majority`, `planned_stop_delays_no_repair_of_a_lost_node` and `planned_stop_of_a_majority_is_refused`.

**Cost.** With fewer than three zones, growth or a drain can wait until the planned stop ends; `--defer-repairs 0s` ends it. `node restart` fails, before it stops a batch, if such a move has just begun.

**Limits.** Without `--defer-repairs`, the cluster does not know of the approval. At cluster version 6, a plan that is being proposed while the stop is committed still takes effect.

**Open.** With the fix, the script passed twice and failed once. In that run, `can-stop --zone` named four of the five nodes of the zone, and the script stopped all five. The fifth had just joined, and the likely
cause is that the answering node had an earlier map. The command should select the nodes from the map of the control leader, and again after `--wait`.
