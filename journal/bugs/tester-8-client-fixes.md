# The Python and TypeScript packages: e5dd5824, 15596fbd..8d960daf and c43940f1

The report of a model tester. The causes are read from the code and agree with the controls; no fix was built.
`_node.py` is an unchanged copy from `python/regressions/typescript`.

## JS-47 | wrong answer | Through a wrapper class, a run that compacts after a tool approval always fails, and each retry executes the tool again.

- **Promise:** OA10 and CL10: `ConflictError` needs another writer. A regression of e5dd5824. The guide's wording ("if the history has changed between the reads") covers it, but neither it nor the journal names this cost.
- **Trigger:** plain use with one writer. A class with the five methods of `Session` wraps a `TiermemSession`. A run is resumed after an approval, and the model then emits a compaction item. Streamed or not, with the same or a new session object.
  The tool has run, but the run throws `ConflictError` and its reply is not stored. Three resumptions of the saved state gave three errors, three bookings and three results of one call in the history.
  The same cause refuses a manual compaction without any wrapper: `getItems`, a run, `getItems`, `clearSession`, `addItems([summary])`. That one passed when repeated.
- **Cause:** `isOutdated` (`typescript/src/openai-agents/replacement-guard.ts:48`) requires that both of the last two reads have the version of the clear. The resumed runner reads, appends the tool result, reads and clears, so its own append counts as a change.
- **95fe88a6:** does not have it.
- **Fix to try:** let an own append advance the recorded read versions if it completes a stored tool call (`resumedIds`). Advancing them for every own append would undo the test "keeps an item that is appended through the same object".

Script: typescript/wrapper_compaction_fails_approved_run (deterministic)

## JS-48 | leak | An append of a compaction item restores a history that was cleared long before.

- **Promise:** OA8, and the brief: a read never returns a version older than one that the reader has seen. Also CL4, since the `ConflictError` has an effect. A regression of e5dd5824.
- **Trigger:** no fault and no wrapper. A session object reads, appends "secret", and clears. Another worker stores new turns, and the first object reads exactly those. It then appends a compaction item that summarizes them.
  The call throws `ConflictError`, and the history is now "secret" and the new turns. The runner alone does the same through a wrapper that forwards `replaceHistoryWithCompaction` without `acceptsRunContext`: a turn, a reset, a turn of another worker, and a turn that compacts.
  The journal accepts an undone reset if the append follows it directly; here any time and any number of foreign turns and reads can lie between.
- **Cause:** `#clear` (`replacement-guard.ts:65`) stays until the object's next plain append or pop. `recordRead` does not drop it, nor do `replaceItems`, `applyHistoryTransaction` and `#insertCompaction`.
- **95fe88a6:** does not have it.
- **Fix to try:** the SDK never reads between its clear and its append, so drop `#clear` in every read and every commit, and after a few seconds.

Script: typescript/later_compaction_item_restores_cleared_history (deterministic)

## ADAPTER-159 | loss | Without a ledger entry, a migration rerun replaces a later put that has the same value, and drops its embedding.

- **Promise:** LM6: a rerun leaves alone what was changed in tiermem. A regression of 3a5d8790.
- **Trigger:** after a migration, the application puts an item again with the same value, an embedding and a TTL. The operator deletes `.tiermem-migration`, as the guide says to copy deleted items again, and reruns.
  The rerun exits with 0, and the item is the older one of the source again: it has no score in a search, and the old `updated_at`.
- **Cause:** `python/tiermem/langgraph/migration/_store_items.py:243`. The rule for a resolved conflict (equal values, so the later expiry wins) now applies to every item without a valid entry, and compares neither embeddings nor TTLs.
- **95fe88a6:** does not have it.
- **Fix to try:** if the stored item is not a copy and has no valid entry, leave it alone at equal values; or change only its expiry time, and keep its embeddings.

Script: python/migration_rerun_replaces_item_with_equal_value (deterministic)

## JS-49 | promise | At the third subgraph level, the earlier of two overlapping runs fails, although the thread has no delta channel.

- **Promise:** LC15: overlapping runs each store a branch. A regression of 8d960daf.
- **Trigger:** plain use, on 1.8.3: a second message while the first waits for a model. The graphs are root > team > agent > memory; the last two have `checkpointer: true`, and team has two steps before agent. The first run throws `ConflictError`.
- **Cause:** `typescript/src/langgraph/run-registry.ts:98` takes the longest key of `checkpoint_map` as the parent. LangGraph strips the task IDs from the namespace of a subgraph with `checkpointer: true`, so "team:UUID" is longer than "team|agent".
  `#hasOutlivedTask` then compares the step of agent with the finished step of team.
- **95fe88a6:** does not have it.
- **Fix to try:** sort by the number of "|" segments, with "" first.

Script: typescript/third_subgraph_level_fails_overlapped_run (deterministic)

## JS-50 | wrong answer | With LangGraph.js 1.4.4, the copy of an update runs the node whose result the update has replaced.

- **Promise:** I5 and LC14. The rest of JS-45.
- **Trigger:** that of JS-45, followed by `updateState(config, null, "__copy__")`. `next` is `["pay", "report"]` in place of `["report"]`, and the declined payment is asked for again. In the fuzzer, such a copy also lost the value that a finished task had written. 1.8.3 passes.
- **Cause:** the copy has the source "fork", no new versions, and the parent of the update as its parent. `typescript/src/langgraph/writer.ts:75` exempts only "update", so the copy inherits the channels that the update changed without a new version.
- **95fe88a6:** has it too.
- **Fix to try:** treat "fork" as "update" in `isUpdate`.

Script: typescript/copy_of_update_keeps_replaced_task_with_old_langgraph (deterministic; it needs a warm npm cache with LangGraph.js 1.4.4)

## The replaced tests

- **`session.test.ts`:** as strict about losses: the new tests require the exact history after a concurrent append, pop and clear. They no longer require that the run succeeds with a merge, which the journal says.
  Only one test has no other writer, and it misses JS-47. "keeps an item that is appended after the last read" accepts any error.
- **ADAPTER-117:** stricter about the right result, as a strict expected failure. It no longer checks "as with `InMemorySaver`", which the README still claims. Its two waits have no timeout.
- **The last assertion of `test_retry_after_an_unknown_outcome_duplicates_no_entry`:** weaker, by reading. The old one repeated the *same* batch, and thus showed that the store forgets a resolved append. The new one appends another batch,
  so it would pass without `_unresolved_appends.pop`, and a later equal batch without a `uuid` would be dropped. Repeat the unknown outcome with such a batch.
- **`test_item_that_has_changed_on_both_sides_fails`:** as strict; only the text differs.

## The four seeds of the LangGraph.js fuzzer

None is a bug of tiermem.

- **61, 67 and 72:** a node that sleeps for 15 ms races a parallel subgraph, which is slower with a real saver. With 400 ms, all three agree with `MemorySaver`.
- **55:** `MemorySaver` is wrong. A resume of an old checkpoint adds the write "z" to it, and `MemorySaver` then replays that write in another branch, which never ran z. In `TiermemSaver`, the first checkpoint of that branch has inherited the snapshot of the delta channel, so its replay starts later.

## What held

One run each, without faults.

- **LangGraph.js:** 930 combinations of deletions, aborts and overlaps on each of 1.8.3 and 1.4.4, and 336 of timeouts on 1.8.3. 472 random operations on 1.8.3 differed twice, in the order of parallel interrupts.
  750 versions of nested values equal `MemorySaver` when this build writes and 95fe88a6 reads, and the reverse. 19,200 different keys with lists in one thread did no harm before c43940f1; the names of logs are bounded.
- **The Python store:** 277 batches of a new and an old writer beside new and old readers that refresh TTLs, without an error, a stale read or a mixed version. Filtered searches of 80 MB beside a writer, and 251 searches beside an excluded item of other dimensions.
  Deletions of an absent item did not extend a TTL.
- **Migration:** 700 items over six reruns from SQLite, against the model of an earlier tester.
- **A redacting codec:** 40 sessions of 14 turns with tools, limits, all modes, manual compactions and concurrent appends lost no fact, and stored no secret.
- **Late writes:** conditional streams from 0 to 70 MiB beside deletions, and 60 forks beside a writing thread.

## Leads

- By the code, the equal values of ADAPTER-159 also make the application's item count as a copy, so a later deletion in the source deletes it. And an unrecorded copy of 95fe88a6 keeps its old embeddings after the source has embedded it again.
- By the code, the Claude store folds a retried batch into the summary although `load` omits it, so a title can differ between the two.
- On 1.4.4, overlaps and deletions still cause unhandled rejections (188 in 930 cases), and the fuzzer still crashes with an endless array; I did not determine in which saver.
- Not run: node faults, `read_many` and the Claude store (only read; a listing now needs 50 reads per second at the default timeout), nested cancellations, the TypeScript search above 32 MiB, and PostgreSQL.
