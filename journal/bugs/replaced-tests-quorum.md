# Replaced tests: quorums

| Test | Change | Reason |
|---|---|---|
| `former_voters_with_one_rolled_back_disk_and_one_lost_node_form_no_quorum` | It expects a refusal of `declare-lost`, where it expected a success without a quorum. | QUORUM-76 |
| `start_hold_names_one_command_for_all_missing_control_replicas` | Now `..._for_all_unreachable_nodes`: the command also names nodes outside the control group. | Three other unreachable nodes would make it fail. |
| `identical_snapshot_without_a_control_quorum_changes_no_shard` | It passes `assume_no_other_quorum`, so that the declaration still takes effect. | The same |
| The operators of `simulate` and `chaos` | The first names several destroyed machines in one command if the error advises that. The second also follows the advice of warnings. | The same |
| `new_leader_does_not_refer_to_a_pack_that_the_old_leader_deleted` | It runs unchanged at cluster version 5. At version 6, it cuts off no second current voter. | It failed on the accepted cost of the [core](../design/core-quorum.md): one of its voters and the two returned ones are no quorum. |
| `node_that_missed_a_revocation_refuses_declare_lost` | It passes `assume_no_other_quorum`. | It declares nodes lost without the archive and a control leader (QUORUM-76). |
