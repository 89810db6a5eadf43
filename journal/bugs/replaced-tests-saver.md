# Tests of the LangGraph adapters that were replaced

| Old test | It asserted | Rule | Replacement |
|---|---|---|---|
| `test_invalid_input_is_named_and_changes_nothing` of the store | `$in` is refused. | `$in` works. | The same test with `$regex`, and `test_langgraph_filters.py` |
| `test_repeated_copy_shows_the_interrupt_that_a_resume_answers`, `test_repeated_copy_keeps_later_turns` | A copy to a continued target does nothing if the source is unchanged. | S2 | They expect `ConflictError`, and the same state. |
| `adapters/repeated_copy_hides_later_turns` (ADAPTER-26) | The same | S2 | It accepts `ConflictError`, and expects the same state. |
| The other refusals in `test_langgraph_{copies,runs,transcripts}.py` | The messages of the merge | S2 | The same tests with the new message |
| `test_periodic_copy_of_a_pruned_source_updates_the_target` without a fence | A copy of format 2 is updated. | S2 | The cases with a fence, now for four kinds of channel. `test_copy_of_a_pruned_source_hides_no_turn_of_a_target_without_copy_state` expects the refusal. |
| `adapters/copy_from_second_source_hides_turns` (ADAPTER-122) | Its set-up copied a draft back. | S2 | That step passes `overwrite=True`. |
| `adapters/copy_of_pruned_draft_refuses_unchanged_original` (ADAPTER-123) | A draft can be copied back. | S2 | It expects the refusal, and then that result with `overwrite=True`. |
| `test_temporary_change_during_a_put_is_not_in_the_next_checkpoint` | Its serializer recognized the items by identity. | S3 serializes copies, so the change would never happen. | It recognizes them by a field. |
| `test_direct_put_after_the_last_run` | An ambiguous order logs a warning. | S4 | `test_direct_put_beside_the_last_run` expects errors. |
| `test_answers_without_a_run_id_are_reported` | `delete_for_runs` logs a warning. | S4 | It expects the error, and tests both choices. |
| `test_deletions_keep_a_delta_channel_without_counters` | `delete_for_runs` keeps the writes of a direct `put_writes` without a run ID. | S4 | It passes `unattributed_writes="keep"`. |

## Verdict of the independent tester

All 11 entries match the diff, and a rule contradicts each old assertion. No weakened test is missing from the list.

- The change of the message removed the only assertion of the refusal "different entries", and no test required the refusal "on a branch".
  `test_copy_of_a_restored_source_hides_no_turn` now requires both.
- Two tests were rewritten without an entry, and both are stricter: `test_change_reverted_within_one_serialization_is_not_in_the_next_checkpoint` and
  `test_full_batch_keeps_the_creation_time_of_a_concurrent_put`.
- `test_deletion_of_a_migrated_run_restores_the_interrupt_that_it_answered` is still a strict expected failure. Only its reason has changed.
