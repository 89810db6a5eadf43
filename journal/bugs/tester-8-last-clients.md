# Compaction in TypeScript, subgraphs in LangGraph.js, and restored tests

By a model tester, on 5d505518.

## JS-58 | promise | A run that resumes after a rejected tool call fails with `ConflictError` if its model compacts, with a plain `TiermemSession` and one writer.

**Promise.** OA10: a model's compaction item is appended. typescript.md permits the error only after another writer's removal or compaction, or if the call is not stored.

**Trigger.** A tool needs an approval. The application deserializes the `RunState`, calls `reject`, and resumes. The model emits a compaction item. The turn is not stored, and the history ends with a call without a result. Streaming behaves the same. With `approve`, it passes.

**Cause.** The SDK appends results before the next model call only if `outcome.resumedSideEffects` is set (run.mjs:836), and no such append follows a rejection. `restoreView` runs only in that append (session.ts:231). The run's only read is the one just before the compaction, so `getCoveredView` (run-views.ts:43) is undefined, and `#insertCompaction` (session.ts:293) refuses.

**95fe88a6** passes, so this is a regression. The package before 5d505518 fails too.

**Fix to try (untested).** Without a covered view, get the IDs of the rejected calls from the approvals of `runContext`, and restore the view from those stored calls. Or use the view of the last stored call without a result.

Script: typescript/compaction_fails_run_after_rejection (deterministic)

## JS-59 | loss | Through a wrapper class without `acceptsRunContext`, a compaction after a rejected tool call deletes the item that another writer has appended during the interruption.

**Promise.** typescript.md: the session undoes an outdated clear. Its exceptions (a crash, a read between the calls, a retry, a shared object) do not apply. ADAPTER-92 does not list this case.

**Trigger.** As above, with a new wrapper object for each request, and another writer's append while the run awaits the decision. The run succeeds, and only the summary and the reply remain. With `approve`, it throws `ConflictError` and keeps the item.

**Cause.** The same missing append. `recordResumption` (session.ts:245) is never called, so the guard has one current read and accepts the clear. It is the mechanism of JS-57, but needs no failure or retry.

**95fe88a6** loses the item too, as does the package before 5d505518.

**Fix to try (untested).** At a clear that follows a read, if the history has a call without a result whose view does not cover the history, keep the deleted items. That also refuses one case that is safe: a new run after an abandoned call. Otherwise document it.

Script: typescript/rejected_call_deletes_concurrent_turn (deterministic)

## JS-60 | promise | After a wrapper object has stored a tool result without its call, the compaction of its next run fails with `ConflictError`, with one writer.

**Promise.** typescript.md refuses a wrapper's compaction only if the history has changed between the reads of the object. Here it has changed before them. Nothing stored is lost, and the following run passes. This use is rare.

**Cause.** `recordResumption` (replacement-guard.ts:50) sets `#hasForeignChange` for every result without a covering view, also outside a run. A regression of 5d505518: the package before it and 95fe88a6 pass.

**Fix to try (untested).** Treat the append as a resumption only if the history has the call.

Script: typescript/unpaired_result_fails_wrapper_compaction (deterministic)

## Further observations

- A variant of JS-58: through a wrapper with one writer, a rejection followed by an approval of a second call also fails the compaction. So does one rejection with a long-lived wrapper. 95fe88a6 passes both.
- A long-lived wrapper has its next compaction refused after its own `replaceItems`, and so do two long-lived wrappers that alternate without overlap. 95fe88a6 passes both. Neither is new in 5d505518.

## What held

One cluster, no node faults, and a mock model.

- 868 session cases: direct or wrapped, streaming or not, chained, parallel and partial approvals, and another writer's append at several points. Without a rejection, no acknowledged user item was lost, and no direct session failed. Of the 688 cases that also ran on the package before 5d505518, only those of JS-60 differed.
- 120 graph cases (numeric node names, up to three levels, one or two calls in a node, interrupts, overlapping runs) equal `MemorySaver` and 95fe88a6.

## Restored tests, by reading only

| Test | Against its predecessor | Against the original |
|---|---|---|
| `commit_in_one_round_is_safe_and_converges` | Stricter | Narrower: one entry instead of two competing ones, and no moves |
| `new_leader_does_not_refer_to_a_pack_...` | Stricter | Weaker at version 6: the partition heals before the required read, and `check_no_stale_read` passes if every read fails |
| `..._skips_backups_without_their_rows` | Stricter | Has the seeds 0 and 1. Its sibling still accepts either backup |
| `test_search_reads_no_vector` | Stricter | The bounds on hits replace those on reads |
| `seeds_keep_the_guarantees` | The same assertions plus one; 14 of 60 histories differ | |
| The retried append of 2b670925 | Stricter | Detects a duplicated batch again |

6761abc9 only adds tests. They assume that a purge syncs each write.

## Leads without time

Approvals of hosted MCP tools, output guardrails, handoffs, `TiermemCompactionSession` after a rejection, and node faults during a compaction.
