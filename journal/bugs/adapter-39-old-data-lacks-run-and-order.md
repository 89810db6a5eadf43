# ADAPTER-39: old and migrated data lacks run IDs and order

Rule S4 turns the cases that the data of a thread reveals into errors. The rest is **not fixed**; it is a limit in `docs/reference/guarantees.md`.

## Is it unrecoverable?

| Claim of the earlier attempt | Result |
|---|---|
| A run that only answered has left its ID nowhere. | It holds. `store_writes` of 86a5a7f stores neither an ID nor a tag, and `test_source_has_no_trace_of_a_run_that_only_answered` searches all rows of SQLite. |
| A skewed thread equals one without skew. | Wrong in two cases of format 1, which has no pointer. The greatest ID may have descendants, or another leaf may have a later object version. Both silently hid a turn. A direct `put` in any order stores the same, so they are refusals. |
| The same, for forks after an import or a rewrite | It holds: only IDs and parents remain. Such a thread is now [refused](#rewritten-branches). |

## Refusals

- `delete_for_runs` refuses a thread if a run continued a checkpoint with writes of an unknown run, and finishes all other threads. `unattributed_writes` is the
  caller's decision. No new field was needed: such a batch is unnumbered, or has the mark of a direct call, and both survive a copy.
- The latest read, `list` of one thread, `prune`, `copy_thread` and `delete_for_runs` name the candidates for the latest checkpoint.
- **Tests:** `test_answers_without_a_run_id_are_reported` and `test_langgraph_legacy_order.py`, seen to fail without the fix.
- **Cost:** Until its next write, the latest read of a thread of format 1 takes two more calls, one of them for all its records.

## Rewritten branches

If the record with the greatest ID of a thread without a pointer shares its object version with another, a rewrite has erased the order. Every leaf is then a candidate, and the saver asks for
`set_latest_checkpoint`. In the sample of `tester-saver.md`, such a rule refuses 38 correct threads to catch 4 wrong ones. `test_turn_of_a_slow_clock_is_not_hidden` now has the imported fork, and
replaces `test_imported_branches_of_format_1_are_ordered_by_id`, which asserted the wrong result.

## What failed

| Attempt | Why not |
|---|---|
| Choose the latest by a run with a `checkpoint_id` | LangGraph reads the latest checkpoint even then, so the thread stayed unusable. Hence `set_latest_checkpoint`. |
| Refuse for any write without a run ID on a continued checkpoint | It refused a new input after an unanswered interrupt in the fixtures. An interrupted run stores no child, so that write is another run's. |
| Refuse each unknown run ID while any thread has a pending answer without one | Not built. It needs a scan of the namespace, and one abandoned thread would fail every repeated deletion. |

## Why the remainder has no fix

Take two source databases. In one, run A has answered an interrupt; in the other, run B has. Their rows are equal, so `delete_for_runs(["A"])` has the same input in both, and must delete the answer in only one.
A refusal is right only if it applies to both, and thus to every run ID, in every thread with such an answer. A deletion would then fail because of unrelated threads until each is resumed or deleted, and
`unattributed_writes="delete"`, its only other way out, would delete the answers of all those threads. That trades a kept answer for lost ones. The migration names these threads instead.
