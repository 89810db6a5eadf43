# QUORUM-76: a plain `declare-lost` gives retired voters a quorum

**Open**, a wrong answer. `former_voters_with_one_rolled_back_disk_and_two_lost_nodes_form_no_quorum` is its expected failure. Nothing below is implemented or tested.

**Cause.** Two retired voters have missed the end of their configuration, and the rolled-back disk of a third has lost it. `declare-lost` removes the two that have it.
The three then have exactly the state of a cluster after a power cut with two destroyed machines.

| Option | Why it does not suffice |
|---|---|
| Refuse if an answering node has a newer configuration. | `collect_first_reports` already adopts such state. None of the three has any. |
| Refuse if the archive lists unknown nodes, and continue if it does not answer. | It should stop the observed run, but the bug returns while the archive is unreachable, or if the new voters were already in the old map and do not answer. |
| Call `check_unknown_nodes` for a plain command too. | Only an accepted loss can name and store an unknown node. The marker of one failed join would block a plain command forever. |

**Design.** If `read_committed_map` returns no map, a plain `declare-lost` must prove that no quorum exists elsewhere.

1. It requires the listing of `fetch_node_names`, and is refused without the archive.
2. It counts the nodes of the map and of that listing that are not named, are not lost, and have sent no report. Above `MAX_MISSING_VOTERS`, it is refused with their names.
3. `--accept-data-loss` must run the same checks, also if no floor resumes; today it skips them then. It must be able to name unknown nodes in that case, or stale markers block the recovery.
4. The remedy in `status` must not advise a command that step 2 refuses.

**Cost and remainder.** After a power cut with a destroyed control voter, the cluster needs its archive to resume, which `docs/reference/guarantees.md` does not require today.
Clusters with more than five nodes can no longer declare several missing nodes one at a time, as `Cluster::recover` in the simulation does. The join markers are reliable only in a durable
archive and after `upgrade finalize`.

**Why it has not landed.** It changes every recovery after a power cut, so it needs all scenarios and the seeded simulation, for which no time remained.
