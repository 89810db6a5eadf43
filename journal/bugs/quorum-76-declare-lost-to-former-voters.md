# QUORUM-76: a plain `declare-lost` gave retired voters a quorum

Fixed; a wrong answer. The test is `former_voters_with_one_rolled_back_disk_and_two_lost_nodes_form_no_quorum`.

**Cause.** Two retired voters have missed the end of their configuration, and the rolled-back disk of a third has lost it. `declare-lost` removes the two that have it.
The three then have exactly the state of a cluster after a power cut with two destroyed machines.

**Rule** (`require_no_other_quorum`). The command must learn the last configuration that was healthy. The control leader has it as a commit floor. Without that leader, one of its five
voters must report it. At most two of them have lost their data, so it suffices that at most two nodes of the cluster neither answer nor are named. The reachable nodes may not know
all nodes, so their names come from the claims and join markers in the archive. An archive without a claim of the cluster proves nothing, and counts as unreachable.

| Option | Result |
|---|---|
| Refuse if an answering node has a newer configuration. | `collect_first_reports` already adopts such state. None of the three has any. |
| Continue if the archive does not answer. | The bug returns during each outage of the archive. |
| Refuse for any unknown node, as an accepted loss does. | The marker of one failed join would block the ordinary recovery. |
| Let `--accept-data-loss` skip the rule. | An operator without an archive would also waive the checks of voters and copies, which do not need it. |
| A separate `--assume-no-other-quorum` | Chosen. It states the one fact that the nodes cannot establish. |

**Cost.** Without a control leader, the command waits 2 s for one and then needs the archive. More than three missing nodes can no longer be declared one at a time, so `status` names them all in one command.

**Remainder.** `status` does not read the archive, so on retired voters it still names a command, which is refused. At cluster version 5, and in an archive that is not durable, a join
during an outage of the archive is listed only once the claim has been replaced.
