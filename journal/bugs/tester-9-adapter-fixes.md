# The fixes of sessions and of the Claude store

A model tester tested 552b2a34, 6788cdb8, bf6dd2ef, e52024f3 and 71de8f3e, in the build a5a969de. Each find has one writer and no fault, and is a regression: its script failed in three of three runs,
and passes with `--control`, on the build before these commits, and on 95fe88a6. The TypeScript scripts share `_single_writer.mjs`. Paths are relative to `typescript/src/openai-agents/`.

## JS-65 | promise | With a bundled SDK, a clear that follows a read within a run or a trace is refused, also on a plain session with one writer

**Promise.** OA8, and typescript.md: a reset is refused only if the runner has never used the object directly and another object has written.

**Trigger.** The SDK is bundled, minified or not. This was seen with esbuild and `--external:tiermem`; the scripts import a copy of the SDK from another directory.
- A tool calls `getItems` and `clearSession` on a plain `TiermemSession` or `TiermemCompactionSession`. The model gets a tool error, the run succeeds, and the history that the user asked to delete stays.
- The application makes these calls within `withTrace`, and gets `ConflictError`.
- A wrapper trims the history in `addItems` with `getItems`, `clearSession` and `addItems`. Every run fails once the limit is reached, although nothing compacts.

Without a bundler, the first two also fail through a wrapper with a queue that has `acceptsRunContext` and `replaceHistoryWithCompaction`, as the guide and the error message advise. The journal names that cost; the guide does not.
Through a plain queue (or a bundled delegating class) within `withTrace`, a turn, a `clearSession` without a read, and a compacting turn fail too.

**Cause.** `replacement-guard.ts:118` recognizes the application's clear by the path `agents-core` in the call stack. Without it, `getView` (line 103) finds no input outside this run, and the clear is refused. `hasRunContext` is ignored there.

**Fix to try.** Delete if `hasRunContext` and the clear is not the runner's. Otherwise, also apply the clear if no read precedes the run's own and the object's known version is current, or recognize a tool by its span.

Script: typescript/bundled_sdk_refuses_reset_in_tool (deterministic)
Script: typescript/bundled_sdk_fails_trimming_wrapper (deterministic)

## JS-66 | promise | A model's compaction fails the run, or duplicates items, through a wrapper that trims the history in `addItems`

**Promise.** OA10, and typescript.md: the compaction item is stored, and any clear but the runner's deletes all items.

**Trigger.** No bundler and no queue. A class appends, reads, and above a limit clears and appends the newest items. The model compacts, and the run fails with `SessionReconciliationRecoveryError`.
If the compaction item precedes a call that needs an approval, the run succeeds, and the next model input has its reply twice.
If the class rewrites the history in each `addItems` (read, clear, append all), compacting runs fail with `ConflictError`, and their turn is not stored.

**Cause.** `replacement-guard.ts:109` takes each clear below `replaceSessionItemsWithRecovery` for the runner's, also one below the wrapper's `addItems`. The runner's skipped clear has left the old items, so the wrapper trims. That clear is skipped too,
and its append is then refused or repeats items.

**Fix to try.** Count a clear as the runner's only if the stack has no `addSessionItems` frame above that function. A wrapper that reads between the skipped clear and its append must then see the cleared history, or it appends the old items again.

Script: typescript/trimming_wrapper_fails_compaction (deterministic)

## JS-67 | promise | On a plain session, a run fails and its turn is not stored if it compacts after its nested agent has compacted

**Promise.** OA10. typescript.md says that an agent that is a tool may share the `RunContext` and the session object, and that the run fails only after another writer's change.

**Trigger.** `asTool({ runOptions: { session } })`. The nested agent reads the same history, so both models usually reach the threshold together. The outer run throws `ConflictError` after its tool has run.
If only the outer model compacts, the next input has the nested turn after the outer reply, unlike with `MemorySession`. The journal of JS-62 names a related cost, but the guide and the known issues do not.

**Cause.** `run-views.ts:50` sets `isShared`, so `recordCommit` no longer extends the view, and `planInsertion` refuses the nested run's compaction item as unseen.

**Fix to try.** Let the commits of a nested run extend the shared view by their own items. Another writer's items and removals are still detected, because the nested read does not replace the view.

Script: typescript/nested_compaction_fails_outer_run (deterministic)

## ADAPTER-162 | promise | In Python, each run that resumes after an approval silently omits its model's compaction item, also with a live state and one writer

**Promise.** openai-agents.md: the item is omitted after another writer's change, and in a run that resumes a deserialized `RunState`.

**Trigger.** `result.to_state()`, `approve` or `reject`, and `Runner.run` or `run_streamed` in the same task, with SDK 0.30.0 or 0.32.0. `SQLiteSession` stores the item. No turn is lost, but the next run sends the whole history again.
The item is also omitted if a tool appends to the same session object, in every run if a wrapper reads through `asyncio.wait_for` on Python 3.11 (the journal says that such appends are not checked), and with SDK 0.30 after a nested agent on the same session.

**Cause.** `to_state` copies the context (`_copy_for_run_state`), so the identity test in `python/tiermem/_session_callers.py:210` fails. An unknown history counts as a changed one.

**Fix to try.** Keep the tail ID as an attribute of the context, which `copy.copy` preserves, as the SDK does with `_session_compaction_generation`. Or correct the guide.

Script: python/approved_run_omits_compaction_item (deterministic)

## Are the changed tests as strict as before?

Judged by reading the changes.

| Test | Judgement |
|---|---|
| The script of JS-55 | **Weaker.** With the added read, the clear is refused, and the `try` skips the rest. The append and the read after the clear, which were the bug, never run, so the test and its control make the same calls. The original calls do contradict JS-56, so the change is justified, but the script now tests only the refusal of JS-39. |
| "keeps a concurrent item if a read after the clear returns items" | No longer an expected failure, but for the same reason it never reaches its interruption of `addItems`. It should assert the refusal. |
| The script of JS-56 | As strict: a refused clear leaves "note", which fails. |
| The script of JS-47 | **Slightly weaker.** `[-2:]` is not "from the compaction item on", as the journal says: it accepts a turn that is stored twice. Slice from the first "summary". |
| "a reset after a concurrent append stays in effect" | **Weaker**, partly disclosed. Its second round succeeded, and now must be refused once. `expectReset` also reads between the clear and the append, so this test no longer has a compaction item directly after the reset. |
| "keeps an item that is appended through the same object" | As strict after 6788cdb8: it requires the exact items. |
| `createWrapper` in `support.ts` | Equivalent. |
| The tests of ADAPTER-132 | Stricter: the expected failure now must pass. |
| The tests of ADAPTER-136, 160 and 161 | Only additions. That of ADAPTER-160 resumes no live state. |

## What held

- TypeScript: 1,280 single-writer conversations (10 kinds of sessions, 32 scenarios, with and without streaming and `withTrace`) were compared with `MemorySession`, each unbundled, bundled and minified. 95fe88a6 had no difference.
  On plain sessions, compactions with approvals, rejections, serialized states, a reused context, pops and reads held in all three forms.
- Python, SDK 0.30.0 and 0.32.0: in 48 cases each, with approvals, output guardrails and streaming, no compaction item restored a history that another object had cleared. Runs without an approval equaled `SQLiteSession`, also with encryption, except as in ADAPTER-162.
- `merge_batches` of the Claude store, as a function and not on a cluster: 200,000 random transcripts with imports, gaps and renames lost no entry, and those without an import were unchanged. The documented duplicates remain.

## Leads

- Differences from 95fe88a6 that the build before these commits has too, with one writer and a compacting model: a tool that appends to a delegating wrapper, or clears a plain session, fails the run; so does an approval through a wrapper that appends item by item.
- Claude: after a rename in the store alone, an import can make an older title the last one, if that title is not merged. Seen only in `merge_batches`.
- ADAPTER-132 and ADAPTER-161 were only read. `is_wrapped_by_encryption` blocks the event loop for a search of the heap.
- A bundle that includes tiermem itself, and two writers in bundled code, were not tested.
