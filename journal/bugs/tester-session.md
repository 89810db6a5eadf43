# Independent test of the OpenAI Agents session

A model tested b9071402 with mock models and the server of f5579644. It read the adapter and the SDK first, and the authors' tests after its first probes.

## What ran

| Check | Result |
|---|---|
| `test_openai_agents_faults.py` with 15 rounds: 4 worker processes; plain, codec, inner and outer encryption; random cancellations; 15 killed workers, 15 paused and 2 killed nodes | 3,256 appends and turns, 2,805 calls of `run_compaction` or `replace_items`, 3,962 removed messages and 2,158 cancelled or conflicting calls. No message was lost, repeated or restored. |
| 15 programs in the style of the released manual, with both packages | One undocumented difference (4 below). A manual compaction with a wrong key now raises `ValueError`, where f5579644 skipped it. |
| An append, pop or clear during the model call; wrong keys; 15,000 items; the limit of 9,999; an outdated version after a clear | As documented |
| The three examples of the manual, in order | The third failed, because the codec met the unencrypted items of the first. The second now has its own session ID. |
| 40 forced compactions beside a writer | The SDK skipped 7 without an error, with both packages. The manual now says so. |

## Findings

Each has a test that was seen to fail. The first four and the last are regressions; `replace_items` and the refusals are new.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | Loss: inside an asynchronous generator, a compaction through a class with `asyncio.wait_for` was not refused, and deleted another writer's item. | [Look up the coroutines](../design/session-undetectable-compaction.md) | `test_compaction_in_an_async_generator_is_refused` |
| 2 | A pop blocked the event loop for 47 ms beside 10,000 unrelated tasks. | The same | `test_deletion_does_not_search_the_process_without_a_replacement` |
| 3 | 38 and 33 of 50 pops were refused beside continuous compactions of SQLite, with an empty subclass of the compaction session or of `SQLiteSession`. | A class counts as the application's only if it defines a session method. | `test_compaction_of_an_sdk_store_refuses_no_call` |
| 4 | With a window in `get_items`, a turn raised `CompactionRefusedError` although the default trigger had declined. The SDK takes a snapshot only to count. | That snapshot is omitted. | `test_subclass_works_until_a_compaction_is_due` |
| 5 | Wrong answer: of two overlapping refused compactions, one could store its history twice. Its refusal was recorded for the other compaction. | Record each possible caller. | `test_rollbacks_of_overlapping_refusals_repeat_no_item` |
| 6 | Loss: `replace_items` with a string, a single item or `[None]` replaced the history with characters, keys or nothing. | `TypeError` | `test_argument_that_is_no_list_of_items_changes_nothing` |
| 7 | The delayed commit of a failed `replace_items` without `if_version` deleted later appends. The delay was injected in the client. | It is conditional, like a clear. | `test_delayed_commit_of_a_failed_replacement_keeps_later_items` |
| 8 | 28 of 50 pops were refused beside continuous compactions of an unrelated class of the application. | Open, as ADAPTER-86 | `test_compaction_of_an_unrelated_class_refuses_no_call` |

The lookup depends on the interpreter, so `test_openai_agents_compaction.py` also ran with CPython 3.10, 3.12 (with uvloop), 3.13 and 3.14.

## Not tried

Partitions, restarts, wiped or full disks, splits, migrations, restores, erasure and a rolling upgrade; streamed runs; free-threaded Python; a fork during a replacement.
