# QUORUM-41: lost nodes that only the archive lists can return

**Found by** a model tester, as a gap in the fix of QUORUM-29. Three nodes that had joined after the last map of the survivors were declared lost, and later
resumed. They served old values and acknowledged commits, and the survivors exited with "two histories".

**Cause.** The command checked their names, but stored nothing. The map cannot list them, because new nodes reuse their IDs.

**Fix.** The accepted loss stores the names.

- A join under such a name is refused, and a repeated command accepts it.
- A node that receives a heartbeat of one of them stops all of them. They do not count as an overlooked quorum.
- A restarted one could also announce its address for the stopped node that had reused its ID. After an accepted loss in the control group, a new address
  therefore needs the right name.
- If a late survivor brings a newer map with those nodes, the resumption marks them as lost.

**Tests.** `lost_nodes_that_only_the_archive_lists_exit_when_they_return`, `names_that_only_the_archive_lists_stay_lost` and
`lost_node_does_not_replace_a_stopped_node_that_has_reused_its_id` failed without the fix. The last rule has no test. The script passed three times.

**Cost.** One more call for each new address after such a loss. Like any lost nodes, three that still run have a quorum until they reach a survivor.
