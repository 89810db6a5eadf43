# Replaced tests: restores and accepted losses

| Old test | What it asserted | Rule | Replacement |
|---|---|---|---|
| `accepted_loss_forms_no_second_quorum_if_the_archive_has_missed_the_joins` | Expected failure: two leaders | Q1 | `..._if_the_claim_has_missed_the_joins` requires a refusal. `node_joins_only_after_a_durable_archive_has_recorded_it` covers the archive fault of the old test. |
| `survivors_exit_when_an_overlooked_quorum_calls_them` | Nodes join while the archive refuses all writes. | Q1 | The archive accepts the markers and then loses them; same assertions. |
| `claim_lists_a_node_before_it_becomes_a_member` | That, at the newest version | Q1 | The same at version 5; markers replace it at 6. |
| `interrupted_challenge_does_not_reverse_take_ownership`, `take_ownership_adopts_a_dropped_claim_in_a_full_archive` | Nodes join, and `take-ownership` succeeds, while the archive refuses empty objects. | Q1, QUORUM-72 | The full archive accepts empty objects; same assertions. |
| `refused_loss_suspends_no_shard_if_only_its_coordinator_knows_the_abort` | Expected failure: no suspension | Q2 | `returning_coordinator_resolves_...`, `repeated_command_resolves_...` and `definitely_refused_loss_suspends_no_shard_...`. The script stays as a limit. |
| `activation_deletes_the_inline_payloads_that_a_repair_at_version_4_has_left` | Expected failure, for version 5 | V1 | The same for the activation of version 6 |
| `restore_refuses_an_archive_without_one_of_its_unregistered_services` | Expected failure: a refusal or the newest values | V3 | It requires the refusal. |
| `test_backup_is_restored`, `restore_of_a_version_4_backup_activates_version_5`, `check_backup_at`, `released_nodes_serve_in_restored_cluster.py` | A backup of version 4 restores without an option. | V3 | They pass `--archive-service-count 1`. |
| `older_copy_erases_the_later_writes_of_its_original_at_version_4` | Expected failure of `erase` at version 4 | V2 | It requires a refusal, finalizes, and makes the same check. |
| `loss_at_version_4_keeps_the_dropped_backups_for_their_retention`, event `erasure` | `erase` succeeds at version 4, and the group leaves later. | V2 | It finalizes first, and requires that the group has left when `erase` returns. |
| `group_without_a_finite_ttl_needs_no_stamp` | Equal rows at the versions 4 and 6 | V2 | Equal rows at the versions 5 and 6 |

## Verdict of the independent tester

Each entry matches its commit, and each replacement is as strict within its rule. The commits of these rules weaken no unlisted test. Three remarks:

- Q1 holds from version 6 on, so the old expected failure with two leaders still describes version 5, and no test shows that.
- The two tests with a full archive lost the case of `take-ownership` while empty objects are refused. QUORUM-72 causes that refusal, not a rule of the plan; the manual states it.
- `check_backup_at` passes the count at every version. Other scenarios still restore versions 5 and 6 without it.

## Replaced by that tester for QUORUM-74

| Old test | What it asserted | Rule | Replacement |
|---|---|---|---|
| `control_survivor_that_is_down_brings_its_split_into_the_map` | The loss is accepted while that survivor is down, and the group is readable. | Members of data shards must answer. | It requires a refusal, and then makes the same check. |
| `late_survivor_does_not_wait_for_nodes_that_were_lost_by_name`, `late_survivor_waits_for_lost_names.py` | The cluster becomes healthy with a late survivor. | The same | Six nodes, so that the late survivor has only the control group; same assertion. Not run without the fix of QUORUM-53. |

### Verdict of a second reviewer

All three replacements are as strict as the old tests. They are in 00602211; f7b8069a only lists them.

- `control_survivor_that_is_down_brings_its_split_into_the_map` keeps its faults and its final read, and adds a refusal that must name the stopped node. The rule forbids the only
  step that it has lost, the accepted first command. It passes; it was not run against a mutation.
- `late_survivor_does_not_wait_for_nodes_that_were_lost_by_name` passes. Without the fix of QUORUM-53 (the match by name in `merge_declarations`), it fails:
  the control group has no leader after 60 s, and the late survivor has a voter that the other survivor does not know.
- `late_survivor_waits_for_lost_names.py` printed `OK` with that fix and `BUG` without it, in one run each. The cluster then waited for node-7, which had been declared lost by name.

The last two no longer have a late survivor with a data replica. That case is now refused, which the first test checks.
