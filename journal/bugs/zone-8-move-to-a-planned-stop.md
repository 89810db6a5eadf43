# ZONE-8: the balancer moves a third voter to nodes whose stop has been approved

**Found by** a model tester (`zones/balancer_moves_voters_to_planned_stop`). After `can-stop --defer-repairs` and the stop, all reads failed.

**Cause.** The balancer ignored planned stops when it chose a target, and `can-stop` sees only the present members, not the targets of the moves in the map.

**Fix.** No move for the balance or for a drain replaces a running voter with a node that has a planned stop, if two voters are absent during that stop already. Nodes stop together if their planned stops have
the same end time, so the stops of earlier zones do not count. From cluster version 7, the control group also skips such a move if it was planned before the stop. `PlanStop` is refused, or cancelled again, if its
nodes have a majority of the desired replicas of a group. The repair of a failed node is never delayed.

**Tests.** `no_move_gives_the_nodes_of_a_planned_stop_a_majority`, `planned_stop_delays_no_repair_of_a_lost_node` and `planned_stop_of_a_majority_is_refused`.

**Cost.** With fewer than three zones, growth or a drain can wait until the planned stop ends; `--defer-repairs 0s` ends it. `node restart` fails, before it stops a batch, if such a move has just begun.

**Limits.** Without `--defer-repairs`, the cluster does not know of the approval. At cluster version 6, a plan that is being proposed while the stop is committed still takes effect.

## An outdated list of nodes

With that fix, `can-stop --zone` once named four of the five nodes of the zone, of which the fifth had just joined. It selected the nodes once, from the map of the answering node.

`can-stop` now selects the nodes in each poll, and approves only a status from a node that has just read the map of the control leader. `node restart` plans its batches from such a status. Both make the node read
that map with a `GetPolicy` on the same connection, which also works with a node of the previous release, and adds an event to the audit log.
The test is `approval_includes_a_node_that_the_answering_node_does_not_know`, with a fake client.

## Three further gaps, which a model tester found by reading

| Gap | Fix | Test |
|---|---|---|
| A second `--defer-repairs` for one node of an approved zone changed its end time, which removed it from the guard. | The nodes of one zone that have planned stops also stop together. | `second_planned_stop_of_one_node_keeps_the_guard_of_its_zone` |
| A crashed draining node counted as present, so another drain could add the second stopping voter. | The balancer counts an unresponsive draining node as absent. | `crashed_draining_node_counts_as_absent_during_a_planned_stop` |
| `can-stop --wait` failed at the `CONFLICT` of `PlanStop`. | It retries. | `conflict_of_the_planned_stop_is_retried_only_with_wait` |

Approved nodes without a common zone still leave the guard of their group at a second `--defer-repairs`, because the map has one end time for each node. The drain of a crashed node still waits for a planned stop
if its only targets would be the third voter that stops.

| Remainder | Expected failure | Why it has no small fix |
|---|---|---|
| A second `--defer-repairs` among nodes without a common zone | `second_planned_stop_of_one_node_keeps_the_guard_without_zones` | The map must store the sets of approved nodes. If all planned stops counted together, those of earlier batches would block moves until they expire. |
| An earlier plan at cluster version 6 | `planned_stop_cancels_an_earlier_plan_at_cluster_version_6` | The released build applies that entry, and all replicas must agree. |
| The drain of a crashed node waits | `planned_stop_delays_no_drain_of_a_crashed_node` | The control group checks the move against the map, which does not record the failure of a draining node. |
