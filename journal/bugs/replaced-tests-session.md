# Tests replaced by the rule on session compaction (S1)

The rule: [a compaction is one commit, or it is refused](../design/session-atomic-compaction.md). The removed tests let the clear, append or rollback of a custom class run, which
the rule forbids. The replacements are in `python/tests/test_openai_agents_compaction.py`:

- **Refusal:** the tests named `*_is_refused*` and `test_hook_does_not_bypass_*`. They require the error and the unchanged history, and no model call unless the reads are cached or in another task.
- **Atomicity:** `test_compaction_is_one_commit`, `test_compaction_keeps_a_change_during_the_model_call`, `test_concurrent_compactions_store_one_output` and `test_failed_commit_leaves_the_history_or_the_output`.

| Removed from `test_openai_agents_*.py` | It asserted | Replacement |
|---|---|---|
| `atomic` | A subclass with a window in `get_items` compacts in one commit that deletes other objects; a method of the instance is called. | Atomicity, for a `get_items` that returns the stored items; other objects stay. Refusal for the window and the method. |
| `classes` | Rollbacks through caches, replicas, deferred appends and listeners lose and repeat nothing; a class can delete directly; another namespace is unaffected. | Refusal. Deletions in other namespaces can now be refused. **Weaker:** a cache with a deferred clear is an expected failure (ADAPTER-92). |
| `dispatch` | A class that calls from tasks, queues or threads compacts and keeps concurrent changes. | `test_class_with_indirect_reads_is_refused_before_any_change` |
| `invariant` | For each class, dispatcher and failure point, the history or the output stays, with the concurrent items. | Refusal; atomicity |
| `rollbacks` | A clear by pops and its rollback keep concurrent changes; late calls are refused. | Refusal, with `PoppingClearMixin` |
| `transactions` | Cancellations and failures between the clear and the append are undone; tenants have separate undo logs; a store of the SDK is unaffected. | Refusal; atomicity; `test_compaction_of_an_sdk_store_refuses_no_call` |
| `views` | Rollbacks repair soft deletions, windows and encodings. | Refusal, with `SoftDeletionMixin`, `WindowSession` and `CacheMixin` |
| `wrappers`: `test_compaction_does_not_bypass_a_subclass`, `test_compaction_through_a_wrapper_of_the_application`, `test_failed_compaction_through_a_subclass_of_an_sdk_wrapper_is_undone` | The output passes through a custom `add_items`, and its failure is undone. | Refusal |
| `wrappers`: `test_compaction_that_is_not_atomic_keeps_a_concurrent_item`, `test_refused_compaction_keeps_the_changes_of_another_writer`, `test_further_calls_of_a_subclass_do_not_unfence_a_compaction` | A concurrent change makes the clear of a custom class raise `ConflictError`. | Refusal |

All 41 session scripts in `python/regressions/adapters` were removed, with their lines in `bugs.toml`. On the first version of the change 5 passed. Of the others, 35 ended with the
refusal, failed in a worker, or timed out waiting for a step of the compaction. That of ADAPTER-68 found a fault, and became
`test_other_object_that_a_subclass_writes_in_each_read_is_no_conflict`. The refusal tests replace the rest.

| Bug | Script | It expected |
|---|---|---|
| ADAPTER-58 | `cancelled_commit_disables_compaction` | each later compaction stores the summary. |
| ADAPTER-57 | `cancelled_commit_drops_second_session` | the session or its copy has the history. |
| ADAPTER-53 | `cancelled_compaction_empties_large_session` | the session has its history or the summary. |
| ADAPTER-61 | `compaction_by_pops_deletes_concurrent_item` | the session has that item. |
| ADAPTER-87 | `compaction_from_cache_deletes_concurrent_item` | the item of the other writer stays. |
| ADAPTER-86 | `compaction_refuses_pop_in_other_namespace` | all four calls succeed. |
| ADAPTER-41 | `compaction_restores_cleared_session` | the session stays empty. |
| ADAPTER-52 | `compaction_rollback_duplicates_history` | each remaining item occurs once. |
| ADAPTER-31 | `compaction_through_custom_wrapper_loses_items` | (a) the SDK restores the history; (b, c) only the output remains, as with `SQLiteSession`. |
| ADAPTER-44 | `compaction_through_subclass_forgets_version` | the item remains. |
| ADAPTER-46 | `compaction_with_read_timeout_loses_item` | the item of the other writer remains. |
| ADAPTER-73 | `counted_pops_refuse_every_compaction` | the session has the output. |
| ADAPTER-56 | `deferred_commit_leaves_stale_cache` | the subclass returns the summary afterwards. |
| ADAPTER-101 | `deletion_of_other_object_stores_both_outputs` | one output, or the history. |
| ADAPTER-42 | `encrypted_compaction_with_session_per_call_loses_item` | the item remains. |
| ADAPTER-54 | `generator_of_items_fails_compaction` | the summary is stored, as with 86a5a7f. |
| ADAPTER-62 | `late_rewrite_empties_session` | the session has the history or the output. |
| ADAPTER-68 | `own_metadata_write_refuses_compaction` | the session has the output. |
| ADAPTER-66 | `own_pops_refuse_clear_and_rollback` | the session has the output. |
| ADAPTER-63 | `refused_compaction_disables_worker` | a later pop, compaction and clear succeed. |
| ADAPTER-67 | `refused_compaction_empties_replica_session` | both sessions have the same items. |
| ADAPTER-40 | `refused_compaction_pops_concurrent_items` | a refused compaction changes nothing. The output of the model equals its input, so every item remains. |
| ADAPTER-71 | `rewrite_duplicates_concurrent_item` | the item and the output. |
| ADAPTER-55 | `rollback_after_pops_is_discarded` | the rollback restores the history. |
| ADAPTER-72 | `rollback_after_pops_loses_repeated_message` | the history and the new message. |
| ADAPTER-80 | `rollback_appends_history_that_was_not_deleted` | each session has the history once. |
| ADAPTER-84 | `rollback_deletes_append_of_spawned_task` | the item stays. |
| ADAPTER-81 | `rollback_duplicates_deferred_append` | the history once. |
| ADAPTER-99 | `rollback_hides_history_of_cached_soft_delete` | a new instance reads the history. |
| ADAPTER-82 | `rollback_keeps_encrypted_output_of_shielded_append` | the history without the output. |
| ADAPTER-64 | `rollback_loses_repeated_message` | the session has the history and the new item. |
| ADAPTER-51 | `rollback_overtakes_running_clear` | each session has its history or the summary. |
| ADAPTER-85 | `rollback_restores_session_of_other_namespace` | the unrelated session stays empty. |
| ADAPTER-100 | `rollback_reverts_to_truncated_view` | the stored history is unchanged. |
| ADAPTER-88 | `rollback_stores_filtered_view` | the stored history is unchanged. |
| ADAPTER-107 | `rollback_transforms_cached_history_twice` | the stored items equal those before the compaction. |
| ADAPTER-59 | `rollback_undoes_concurrent_clear` | the session is empty. |
| ADAPTER-65 | `rollback_undoes_concurrent_pop` | the item stays removed. |
| ADAPTER-70 | `skipped_clear_stores_summary_of_cleared_session` | the session stays empty. |
| ADAPTER-83 | `two_processes_store_both_outputs` | one output. |
| ADAPTER-109 | `unknown_outcome_loses_repeated_item` | the stored items equal those before the compaction. With --control, the output repeats no item. |

## Verdict of the independent tester

The list is complete: it names each test file, test of `wrappers` and script that was deleted since f5579644. I read the removed tests of `wrappers` and two scripts, and compared the others by name and description.
The rule contradicts those that let a custom class compact. The replacements were less strict in these points:

| Lost check | Now |
|---|---|
| An unrelated session is not refused (ADAPTER-86). The rule does not contradict that, and the known issues omitted it. | Restored for subclasses of the SDK's classes. The rest is an expected failure and a known issue. |
| `test_queued_clear_of_a_cancelled_compaction_is_refused` had no counterpart for a class with a cache. | `test_queued_clear_of_a_cancelled_compaction_keeps_the_history` is an expected failure of ADAPTER-92. |
| Random cancellations, a compaction after a cancelled one, and several processes | `test_openai_agents_faults.py` |
| No replacement ran two refused compactions at once, or one in an asynchronous generator. | Both failed, and are fixed and tested. |

The tester changed two tests. No other model has reviewed these changes.

| Test | It asserted | Reason and replacement |
|---|---|---|
| `test_delegating_class_works_until_a_compaction_is_due` | Turns run through a delegating class inside a compaction session. | [The first read is refused](../design/session-undetectable-compaction.md). `test_delegating_class_works_outside_a_compaction_session` and `test_subclass_works_until_a_compaction_is_due` replace it. |
| `Scenario.assert_history_is_intact` | The turn is stored after each refused automatic compaction. | The refusal can precede the turn. The turn must be stored if and only if the agent's model was called. |

A second tester has since reviewed both changes, and accepts them. The first follows a refusal that the changelog lists, and that also breaks programs that never reach a compaction.
The second is as strict, since a turn whose model was called must still be stored.
