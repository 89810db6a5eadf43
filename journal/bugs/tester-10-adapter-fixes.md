# The fixes of the Claude store and the OpenAI sessions

A model tester tested edc3b276, and compared it with 1ef33200. All models are mocks. `_node.py` and `_claude_cli.py` are unchanged copies of the project's helpers.

## JS-73 | wrong answer | On a plain TypeScript session, the compaction item of a nested run can hide the acknowledged turn of a parallel nested run, or of its caller after a handoff. A regression.

**Promise.** typescript.md: if another writer "has removed or compacted items, the run fails with `ConflictError`". Its only exception is that the summary of a caller supersedes the nested turn.

**Trigger 1.** One response calls two `asTool` agents with the caller's session. Both compact; the caller does not. Both succeed, and the next model input lacks the first one's turn. The journal lists this as a cost of JS-67, but the guide and the known issues do not.

**Trigger 2.** A tool starts a nested run in the background. The caller hands off, and the new agent compacts and answers. The nested run then compacts, and the user's completed turn is gone from the model input. The journal says that "a nested run that outlives it cannot hide its turn". In both cases, the hidden items stay stored.

**Cause.** typescript/src/openai-agents/run-views.ts:90 extends the one view that all these runs share, if the committing agent is not in `callers`. A sibling then covers a summary that it has not seen. After a handoff, the caller has another agent span, and counts as nested.

**Earlier builds.** A regression of 18c63400. 1ef33200 refuses the later summary, and passes both scripts.

**Fix to try.** Count the nested reads whose run has not committed, and extend the view only if the committing run is the only such run. Recognize the caller by the span above the agent span, which a handoff keeps (untested). Or undo this part.

Script: typescript/parallel_nested_compaction_hides_turn (deterministic)
Script: typescript/nested_compaction_hides_turn_after_handoff (deterministic)

## JS-74 | loss | If a TypeScript wrapper class replaces the history with a compaction item within the runner's `addItems`, a message that is appended through it during the summary is deleted. A regression.

**Promise.** typescript.md: "If the very next call after the clear of such an object appends a compaction item, the items that the object had appended between its last two reads follow it".

**Trigger.** The wrapper's `addItems` appends and reads. Above a threshold it awaits a summary, clears, and appends a compaction item. During the summary, another request appends a note through the same wrapper. The note is acknowledged, and then deleted. If the application's own append starts the summary, the note is kept.

**Cause.** `!isWithinAppend(stack)` in typescript/src/openai-agents/replacement-guard.ts:162 assumes that the wrapper stores the items of the object's last read. That read belongs to the other request.

**Earlier builds.** A regression of 18c63400 (JS-71). 1ef33200 passes.

**Fix to try.** Within an append, omit the later items only if the last read was made by the same run. Or keep them unless the new summary is one of the deleted items (untested).

Script: typescript/summary_in_wrapper_append_deletes_message (deterministic)

## JS-75 | wrong answer | Through a TypeScript wrapper class without `acceptsRunContext`, one failed run or abandoned approval makes successive compactions after a rejection fail with `ConflictError`, and repeats a message in the model input. After a failed run, that is a regression.

**Promise.** The journal (JS-71): "each failed run on a long-lived wrapper makes one later compaction after a rejection fail". The guide allows a refusal, but no repeated message.

**Trigger.** One writer, and a long-lived class that only delegates. One model call fails. In each of 8 later turns, a tool call of a serialized state is rejected, and the model compacts. 7 of them fail. The second succeeds, but its question is both in the summary and behind it.

**Cause.** `#openInputCount` (replacement-guard.ts:180) refuses the first turn, whose call stays pending. The second gets the intersection with that call's view (pending-calls.ts:113), so its own question and call count as unseen, and move behind the summary. That moved call has no valid view, so each later turn is refused, and leaves another pending call. The test "after a failed run, one compaction after a rejection is refused" misses this, because a compaction without an approval follows its refusal.

**Earlier builds.** A regression of 18c63400: 1ef33200 has no error and no repetition. With an abandoned approval in place of the failed run, both builds repeat the message and fail 3 of 4 turns; a plain session is correct.

**Fix to try.** Ignore a pending call whose view is invalid because a compaction has moved it, and refuse instead of moving a candidate's own call (untested). At least, correct the stated cost.

Script: typescript/failed_run_fails_later_rejected_runs (deterministic)

## ADAPTER-167 | loss | In Python, a run that resumes a deserialized `RunState` silently drops a compaction item of the application's input, if that comes from `add_input` or from a streamed run that was cancelled before its first turn. A regression.

**Promise.** The journal (ADAPTER-160): "A compaction item in the input of a run is always stored". openai-agents.md omits only the item of a model that "compacts its own context". An input item, such as the output of `responses.compact`, has no other copy in the session.

**Trigger.** One writer, a plain session, no fault. `state.add_input([compaction_item, message])` before an approval, or `run_streamed` with those items and `cancel(mode="after_turn")`. The state is serialized and resumed. The run succeeds, and the session has the message without the item. `SQLiteSession` has both.

**Cause.** python/tiermem/_session_callers.py:236 exempts only the items of `original_input`. `admit_pending_input` passes its items as `InputItem`s in `new_items`, and `defer_initial_session_input` makes them a pending write without a call of `save_result_to_session`.

**Earlier builds.** A regression of ADAPTER-160: 1ef33200 has it, and the packages of 95fe88a6 and f5579644 pass.

**Fix to try.** Also exempt the `InputItem`s of `new_items`, and a pending write without a `response_id` key, which is the deferred input (untested). Where the SDK passes `generated_markers`, they are exactly the model's items.

Script: python/resumed_run_drops_compaction_item_of_input (deterministic)

## A script for the known remainder of ADAPTER-163

The last import batch with only dropped entries was known from reading. It shows with the real CLI and three stopped nodes: the next resume omits two acknowledged turns. The SDK also ends a batch at 1 MiB, so two prompts of 300 kB suffice. The new sentence of claude-agent-sdk.md, "the resumed turns remain its latest branch", has no such limit.

Script: clients/import_in_several_batches_hides_resumed_turns (deterministic)

## The changed tests

- **0ad6e720** is stricter. The script of JS-47 compares the whole list. One variant of the two resets is only an expected failure, as the journal says.
- **18c63400** weakens no test: the moved helpers are unchanged. The new table accepts any refusal, and no new test has parallel nested runs, a handoff, or a wrapper that makes its own summary.
- **The two Claude cases** are as strict as before. They still compare the whole list, and now require the order of the transcript.

## What held

- **TypeScript, 1,000 random conversations of one writer** on both builds, compared with `MemorySession`: 9 kinds of sessions, approvals, rejections, handoffs, nested runs, guardrails, failed runs, streaming and shared traces. 155 were better than on 1ef33200. 7 had a new `ConflictError`, each through a wrapper after a failed or abandoned run (see JS-75). None lost a message that `MemorySession` kept, and no plain session had an error.
- **1,500 such conversations with a second writer** that appends, clears or compacts: no acknowledged top-level message was hidden, and no cleared one restored.
- **In an esbuild bundle** that is not minified, a tool can read and clear.
- **ADAPTER-165:** 912 runs with plain, encrypted and compaction sessions beside a clear or another turn. **ADAPTER-166:** 144 runs with a cancellation during the append, also of a held batch, completed with each item once.
- **ADAPTER-163:** 43 histories of the real CLI with compactions, tools, renames and imports, on a copy of the changed modules, with a subclass that refused batches. They showed only the known remainder and the leads below. ADAPTER-164 was only read.

## Leads

- JS-65 is wider than its known issue: in a bundle that is not minified, a read and a clear in an input guardrail or in `instructions` are refused on a plain session. 1ef33200 refuses them too. There is no script.
- Claude: a process drops turn 2, another one resumes for turn 3, and the first adds turn 4. The model input has turn 3 before the import, and turn 2 in its place afterwards (seen with the subclass).
- Claude: the import of a dropped `/rename` overrides the `/rename` of a later resumed process in `get_session_info_from_store` (seen with the subclass).
- Through a wrapper, after an abandoned approval, a run that compacts after a nested run without a summary now throws `ConflictError` (2 of the 7 above, not reduced).
- Not run: Claude subagents, minified bundles, older Python SDKs, and faults during TypeScript runs.
