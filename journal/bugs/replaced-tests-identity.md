# Tests that the rules for copies have replaced

| Old test | It asserted | Rule | Replacement |
|---|---|---|---|
| `original_refuses_a_node_of_an_identical_snapshot_that_had_no_control_quorum` (expected failure) | The snapshot elects a leader, and its node later shows `foreign_directory`. | C2 | `identical_snapshot_without_a_control_quorum_changes_no_shard` |
| `complete_shard_resumes_although_three_members_have_missed_a_start` | The shard resumes without the control group. | C2 | `complete_shard_whose_members_have_missed_a_start_resumes_with_the_control_group`, `complete_shard_resumes_once_a_missing_control_replica_is_declared_lost` |
| `quorums/start_check_blocks_shard_without_control_group.py` (COPY-6) | The same | C2 | It starts a third control voter, runs the command that `status` names, and then requires the same reads. |
| `snapshot_on_another_device_has_copied_files` | Another serial number marks copied files. | C1 | `identical_disk_at_a_new_address_is_admitted_only_with_moved_from` |
| The last step of `copied_directory_replaces_a_stopped_node_only_with_moved_from` | A moved disk is admitted without the option. | C1 | It is refused without the option and admitted with it; an empty directory needs none. |
| `node_that_has_missed_take_ownership_changes_its_address` (expected failure) | The node is admitted without the option. | C1 | `node_that_has_missed_take_ownership_moves_only_with_moved_from` |
| `cluster_resumes_after_three_or_four_nodes_have_changed_their_addresses`, the moves of three nodes in `tests/client_identity.rs`, `status_comes_from_the_majority_if_the_first_endpoint_is_cut_off`, `partial_address_change_deadlocks_cluster.py`, `idle_client_refuses_cluster_after_second_move.py` | Some nodes move without the option. | C1 | They pass the option. Their assertions are unchanged. |
| The three tests `*_whose_packs_were_deleted_reports_a_problem_from_its_start` | The only problem names the pack. | C3 | They also require `copy_incomplete`, which names `tiermem restore`. |
| `utilizations_of_unequal_nodes_differ_by_at_most_ten_points` (expected failure) | One of 12 seeds exceeds 10 points. | None. In two builds with C2, none of the 12 did; in a later one, the third did. The result presumably depends on the timing of the start. | It tries 36 seeds. PLACEMENT-12 is not fixed. |
| `former_voters_with_two_…` and `former_voters_with_three_rolled_back_disks_form_no_quorum` (expected failure) | Former voters of a data shard among 12 nodes form a quorum with three old disks, and none with two. | C2 stops both, unless they are the former control group too. | The five start as the whole cluster. The audit finds the second quorum in shard 0. |

## Verdict of the independent tester

The rules contradict the first eight rows, and their replacements are as strict. The list omits only that the expected failure of COPY-21 became a plain test,
and that the unit test `detect_copy_returns_expected_decision` lost that name when its module moved; its successor was not compared.

| Test | Defect | Now |
|---|---|---|
| QUORUM-37 | C2 does not stop former voters of a data shard if two of them keep running. The change thus hid a case that still fails, and dropped the check of two disks among 12 nodes. | Both layouts run with two and with three disks. Two further tests cover `declare-lost`. |
| PLACEMENT-12 | With tiers of 32 MiB, nine seeds had spreads of 5 to 12 points, around the bound of 10. | One seed, with tiers of 16 MiB and 500 files. Eight seeds had 28 to 39 points. The bound and the passing test at 32 MiB are unchanged. No other helper has reviewed this change. |

f6f89e33 is justified, because the quota is approximate. It did let any error about `thread-deleted` count, also one of the quota, so the script now requires "the source lacks it". It passed once with that.

## Review of the change to PLACEMENT-12 in 8624aef7

Accepted, by a model tester that did not write it. The passing test has the same seeds, capacities, file count and bounds, and `small_capacity_mib - 4` equals the former 28.
The expected failure keeps the bound of 10 points and its panic message, so a refused commit or another error cannot satisfy it. It no longer searches 36 seeds for a marginal failure.

One case is lost: no test requires 10 points at 32 MiB, which the README still lists; the passing test allows 14. A fix of PLACEMENT-12 must therefore also lower that bound to 10,
over the former 36 seeds. The spreads of the other seven seeds were not measured again.
