# Second pass over the client fixes

A model tester ran 1a15014e, d77143ad, 9551dc80, fd9834c2, 4f3747da and bdb04e7d. Each script failed twice on 9551dc80, and passed with `--control` and on the build before the first four commits.
The first three scripts share `_wrapper_compaction_loss.mjs`. All three need a wrapper class without `acceptsRunContext`, a model that compacts, and a second writer.

## JS-51 | loss | Through a wrapper, the retry of a refused resumption deletes the turn of another writer

**Promise.** typescript.md: after a change of the history, the compaction is undone with `ConflictError`, except for a crash or concurrent runs that share the object.

**Trigger.** A run waits for an approval, and another writer appends. The resumption is refused, correctly. The application repeats it with the same `RunState`, on the same or a new session object.
It succeeds, and the history is only the summary and the reply, although the model never received the other item. With a new session object, a `replaceItems` by another writer during the approval is lost in the first resumption.

**Cause.** `typescript/src/openai-agents/pending-calls.ts:56` takes every item with the version of the call for a part of its batch. The undo in `#completeReplacement` and `replaceItems` store the whole history in one commit, so all items have that version.

**95fe88a6** loses the item too, having no guard. A regression of d77143ad.

**Fix to try.** Mark calls positively, with the group version and the index range of their batch, and check them as `restoreView` does. A call that was stored again then counts as outdated.

Script: typescript/retried_resumption_deletes_concurrent_turn (deterministic)

## JS-52 | loss | Through a wrapper, a read during the first run lets the resumed run delete the turn of another writer

**Promise.** As for JS-51.

**Trigger.** During the model call of the first run, another writer appends, and the application then calls `getItems` on the wrapper, as a tool or a history view would. The run stops for an approval. A new session object resumes it, and the compaction deletes the other item without an error.

**Cause.** `typescript/src/openai-agents/replacement-guard.ts:63`: `hasChangedSinceRead` compares only with the latest read, which is not that of the run, and ignores `#hasForeignChange`. The call gets no mark (`session.ts:241`).

**95fe88a6** loses the item too. A regression of d77143ad.

**Fix to try.** Mark the calls also if `#hasForeignChange` is set. That refuses more runs of a long-lived object.

Script: typescript/read_before_approval_hides_concurrent_turn (deterministic)

## JS-53 | loss | A read between the SDK's clear and its append makes the compaction delete the turn of another writer

**Promise.** As for JS-51. There is one run and no crash. The journal entry of JS-48 accepts a wrapper whose `addItems` reads first, but neither the manual nor the row of ADAPTER-92 names any read.

**Trigger.** The wrapper's `addItems` awaits other I/O first (200 ms), and the application polls `getItems` on the same object (every 50 ms). Another writer has appended during the model call. No approval is needed.

**Cause.** `typescript/src/openai-agents/session.ts:316`: every read calls `confirmClear`, which drops the only copy of the deleted items.

**95fe88a6** loses the item too. A regression of d77143ad.

**Fix to try.** Let a read confirm the clear only if it sees a version after that of the clear, which still covers the script of JS-48 and narrows this loss. Otherwise document it.

Script: typescript/read_during_wrapper_compaction_loses_turn (deterministic)

## JS-54 | promise | An overlapped run fails below a subgraph node whose name is a number

**Promise.** LC15: overlapping runs without delta channels each store a branch.

**Trigger.** root > node `"1"` > `memory`, both subgraphs with `checkpointer: true`, after two steps of the root. Of two overlapping runs, the earlier one gets `ConflictError`.

**Cause.** `typescript/src/langgraph/run-registry.ts:36`: without a task ID, the segment `1` counts as a call counter, so its depth equals that of the root. JavaScript orders integer keys first, so the root wins the tie and counts as the parent.

**95fe88a6** passes. A regression of 9551dc80.

**Fix to try.** Break ties by the number of segments of a non-empty namespace, or count a numeric segment as a counter only after one with a task ID.

Script: typescript/numeric_node_name_fails_overlapped_run (deterministic)

## The test of fd9834c2

It is slightly less strict than in 5bcd8680. It catches a store that never forgets a resolved append, recognizes no retry, recognizes only batches with a `uuid`, or ignores cancellations.
It misses a store that writes a retried batch *with* a `uuid` twice, because `load` now hides that. The mutation `if b"uuid" not in data and retried_digest == digest` passes the whole test file, and fails two of the
four cases in 5bcd8680, with the store of that commit. An assertion on the length of the trace after the first retry would close the gap.

## What held

- Wrappers: 624 runs over sequences of tools, streaming, session objects and the time of a concurrent change. None without another writer was refused. All losses had one of the three triggers above.
- Subgraphs: about 650 overlaps of up to four levels. Only numeric names failed.
- 300 random sequences of copies, updates, resumptions and forks equalled `MemorySaver`. With LangGraph.js 1.4.4, 38 differed, only in the order of the values of a delta channel; the earlier build has such differences too.
- Migration: 48 combinations of TTLs and later changes of the source, after a deletion of the ledger, with four reruns each. No item was replaced or deleted.
- Cancellation: a delayed append never followed the next one through 1 or 8 levels of `TaskGroup`, `wait_for` or AnyIO, or 8 of `gather`. It did with 12 levels and with another client, which shows that the check works.
- Claude store: 2,566 entries with 635 retries after cancellations and paused nodes, by the same or a new store. All six transcripts were exact.
- `read_many`: correct with two paused nodes, and 2.01 s for a timeout of 2 s with all paused. 100,000 reads with a timeout of 0.3 s failed after 0.53 s.

## Leads without a test

- The migration after a real restore, and with PostgreSQL. It now probes the shard with a write for every item that differs, which may fail over a quota.
- `_have_equal_values` uses Python's `==`, for which `true` equals `1`.
- A write that waits in `register_call` is not counted, so it may start after the next write if the write before it ends within those iterations.
- Forks and the buffering of streams in bdb04e7d.
