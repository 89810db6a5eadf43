# COPY-10: a restart of all nodes finds no quorum while a drilled node keeps exiting

Open. The restart rule needs all five members, and a refused node is a missing one.

| Option | Decision |
|---|---|
| The node discards its replicas and rejoins | No. Three rolled-back disks look the same, and the two others would discard the only copies of acknowledged writes. |
| The others count it as an empty voter | No. In that case they would serve old data and report no loss. |

Neither was built. The choice stays with the operator, who now gets the cause on the other nodes too: before it exits, the node tells
the peers that contradicted it, and their status shows `foreign_node` with its name and the remedy.

`known_issues.rs` in the scenarios of copies has the expected failure, which also checks that warning.
`four_nodes_resume_once_the_drilled_directory_is_emptied` shows that the remedy suffices.

Limiting either option to a node that all four others contradict does not make it safe. After four of five identical disks were rolled
back, the fifth has the same inputs, and the only copy of acknowledged writes. Resuming would turn a reported outage into a silent loss.
