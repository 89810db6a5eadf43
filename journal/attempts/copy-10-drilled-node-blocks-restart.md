# COPY-10: a restart of all nodes finds no quorum while a drilled node keeps exiting

Open. The restart rule needs all five members, and a refused node is a missing one.

| Option | Decision |
|---|---|
| The node discards its replicas and rejoins | No. Three rolled-back disks look the same, and the two others would discard the only copies of acknowledged writes. |
| The others count it as an empty voter | No. In that case they would serve old data and report no loss. |

The choice stays with the operator, who now gets the cause on the other nodes too: before it exits, the node tells
the peers that contradicted it, and their status shows `foreign_node` with its name and the remedy.

`known_issues.rs` in the scenarios of copies has the expected failure, which also checks that warning.
`four_nodes_resume_once_the_drilled_directory_is_emptied` shows that the remedy suffices.

Limiting either option to a node that all four others contradict does not make it safe. After four of five identical disks were rolled
back, the fifth has the same inputs, and the only copy of acknowledged writes. Resuming would turn a reported outage into a silent loss.

## A prototype

Each peer that got `ReportForeignNode` counted that node as lost. The prototype was removed after these results:

| Scenario | Result |
|---|---|
| `four_nodes_resume_beside_a_drilled_node` | The shard resumed. |
| `four_rolled_back_nodes_do_not_resume_without_the_fifth`, which is new | **The shard resumed without its acknowledged writes.** |
| `four_nodes_resume_once_the_drilled_directory_is_emptied` | The cluster was not healthy after 60 s. |

A rule only for directories that are marked as an unowned copy was not built. A cluster that was restored in place has that mark too, and serves real writes until `take-ownership`.

## Review

A second model agrees, without a new trial. The prototype's loss of acknowledged writes is worse than this outage, which is reported with its remedy.
