# Finds in the TypeScript fixes (95fe88a6 to 1724657b)

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

"New" is `7887914b`, and "old" is 95fe88a6. Paths are below `typescript/src/`. Every control passed on the new build (2 runs each).
Causes are read from the code and agree with the controls; no fix was tried. `_node.py`, `_delay_proxy.py` and `_graph_worker.mjs` are
unchanged copies from `python/regressions/typescript`.

## 1. Regression: turns that share an `AbortSignal` count as one run

- Script: `piped_graph_reuses_run_of_signal.py`. Loss, and repeated failures. LC15, TS6.
- Trigger, plain use: `prepare.pipe(graph).stream(input, { signal })` with one signal for several turns, such as the shutdown signal of a worker.
  - With a `DeltaChannel`, two overlapping turns both succeed, and the later one is absent from the state.
  - With a `DeltaChannel` and no overlap, each turn of a worker fails with `ConflictError` once another worker has run a turn.
  - With plain channels, each turn fails with `ConflictError` after `deleteThread`.
- Runs: 3 of 3. **Old passes.**
- Cause: `langgraph/run-registry.ts:62` and `:69` now identify a run by its signal. Only `Pregel.stream` creates a new one; a sequence calls
  `transform`, and so `_streamIterator`, with the signal of the caller. Later turns get the first `Run`, with its fence and owner, and claim nothing.
- Same cause, probably (run once): two threads share the signal, one is deleted during its first run with durability `exit`, and that run stores it.
- Fix: identify a run by both `signal` and `metadata`. `_streamIterator` of 1.8.3 always creates a new `metadata`.

## 2. The compaction item of a resumed run restores a cleared history, or hides a turn (rest of JS-31)

- Script: `resumed_run_compaction_restores_history.py`. Leak and loss. TS6, and the last paragraph of typescript.md.
- Trigger, plain use: a run waits for the approval of a tool. Meanwhile another client clears the session, or completes a turn. The run is resumed, and its
  model compacts. The run succeeds. The next model input has the cleared text, or lacks the other turn. The window is the whole wait for the user.
- Runs: 3 of 3. Old has it too.
- Cause: `openai-agents/run-views.ts:15` and `:27` assume that the model has seen the read before the last. On a resume, that is the read with which the
  SDK appends the tool result (`appendPreparedResumedSessionWrite`). The model input comes from the `RunState`, not from that read.
- Fix: take as covered only a read that started a run. For a resumed run, find its `function_call` by `callId`: refuse if it is absent, and treat
  later items of other writers as unseen.

## 3. The subgraph of a run that failed by a node timeout hides the next turn (rest of JS-13)

- Script: `subgraph_of_failed_run_hides_next_turn.py`. Loss. TS6, and the row "A run has failed or was aborted".
- Trigger, an ordinary fault: a node with `{ timeout }` calls `subgraph.invoke(input)` without its config, the subgraph has `checkpointer: true`, and its
  model call is slow. `invoke` rejects with `NodeTimeoutError`. The next turn is confirmed, and is absent from the subgraph's state once the slow call ends.
- Runs: 3 of 3. Old has it too.
- Cause: `langgraph/run-registry.ts:89` gives the subgraph its own signal and the root's. A node timeout aborts only the signal of the node, and
  `hasFailed` (`langgraph/writer.ts:230`) covers only errors of the saver. `langgraph/runs.ts:122` therefore lets it store a branch, which becomes the latest.
- Fix: add the signal of the enclosing node, or mark the subgraphs of a task as failed when the root stores an `__error__` write for that task.

## 4. The SDK's compaction is not refused if the wrapper has a promise queue (rest of JS-19)

- Script: `queued_wrapper_compaction_deletes_turn.py`. Loss. The new sentence "If a class of your own wraps the `TiermemSession`, the compaction throws, and the items stay".
- Trigger, plain use: the wrapper serializes its calls with `queue.then(task)`. The compaction succeeds, and deletes a turn that another client has appended.
- Runs: 3 of 3. Old has it too, but its guide warned of it. The change has removed that warning.
- Cause: `openai-agents/session.ts:53` searches the call stack, and the asynchronous stack does not reach through the queue.
- Fix: restore the warning, and describe the check as best effort.

## 5. A subclass or a wrapper loses the protection against a model's compaction item (rest of JS-31)

Promise: TS6, and the last paragraph of typescript.md. Plain use. Another client clears or appends during the model call, and the run succeeds.
Each showed in 3 of 3 runs, and old has both too.

| Script | Class | Trigger and result | Cause | Fix |
|---|---|---|---|---|
| `subclass_compaction_restores_history.py` | leak, loss | A subclass overrides `addItems(items)`, the released signature. The cleared history returns, and a concurrent turn is hidden from the model. | `openai-agents/session.ts:128` passes the run context through the override, which drops it. `:168` then appends without a check. | Keep the context outside the arguments, such as in an `AsyncLocalStorage`. Do not bypass the override, which may redact or encrypt. |
| `wrapper_model_compaction_deletes_turn.py` | loss, leak | A wrapper has the five methods of `Session`. The concurrent turn is **deleted**, and the cleared history returns. | Without `replaceHistoryWithCompaction`, the runner clears and then appends, in `replaceSessionItemsWithRecovery`. The pattern at `session.ts:53` does not match it. | Refuse it and `restoreSessionItemsAfterFailedReplacement` too, and document which methods a wrapper must forward. |

## 6. Regression: after a new worker has used a plain thread, overlapping runs of old workers fail

- Script: `old_worker_fails_overlapping_plain_run.py`. It needs `TIERMEM_OLD_NODE_PROJECT`, a project with the old package. Promise; no confirmed data is lost. LC15.
- Trigger, a rolling upgrade: a new worker's run overlaps an old worker's. Or a new worker has run one turn earlier, and two old workers overlap, as after a
  rollback. The earlier run fails with `ConflictError`, without any `DeltaChannel`.
- Runs: 3 of 3. With old workers only, it passes.
- Cause: `langgraph/runs.ts:105` now writes `o/SCOPE/` in every thread. The old package takes that object as the mark of a delta thread, and a change of it as final.
- Fix: use another object name for the claims of plain scopes, or state it in the upgrade notes. The present conflict does stop late commits of failed old runs.

## 7. An aborted first run stores its input after the deletion of its thread (rest of JS-22)

- Script: `aborted_first_run_recreates_deleted_thread.py`. Leak. LC15.
- Trigger, an ordinary fault with a narrow window: the claim of a thread's first run is delayed. The run is aborted, and the application deletes the thread
  after the error. The thread then has a checkpoint with the user's message.
- Runs: 5 of 5 with a proxy that delays only that commit. An earlier version that delayed all requests did not show it on the new build. Old has it too.
- Cause: `langgraph/runs.ts:191` checks the signal only before the claim. The deletion of an absent group changes nothing, so the claim succeeds, and `:123` allows the `put`.
- Fix: check the signal again after the claim. Only the fence and the owner would remain.

## 8. Regression, minor: a large `number` attribute returns as an unequal `bigint`

- Script: `large_number_attribute_returns_as_other_bigint.py`. Wrong answer. TS1.
- Trigger, plain use: `attributes: { time: Date.now() * 1e6 }`. The number 1736481947123000064 returns as `1736481947123000000n`, and
  `JSON.stringify(hit.attributes)` throws. The new guide names the `bigint`, but not that this affects numbers that JavaScript has written.
- Runs: 3 of 3. **Old passes.**
- Cause: `JSON.stringify` (`json.ts:20`) writes the shortest digits padded with zeros, and `json.ts:42` reads them as an exact integer.
- Fix: write an unsafe `number` with an exponent, or refuse it. Existing data needs an upgrade note.

## The two edited tests (by reading; no mutants were run)

- The commit count is as strict: it is still an exact equality, and 60 is 50 plus one claim for each of 10 turns. adapter-benchmarks.md names the sixth commit.
- "A late checkpoint of an aborted run" is as strict or stricter. It keeps the assertion on the state, and now requires `ConflictError`; `expect.soft` still fails the test.
  It no longer shows that an aborted run can store anything. I found no test in `saver*.test.ts` that an aborted run without a successor keeps its last checkpoint.

## What held on the new build

- 2,208 random operations in 184 threads equal `MemorySaver`, with two new savers and one old one taking turns on each thread. They had resumes, forks,
  replays, updates, copies, deletions, subgraphs, delta channels and all durabilities.
- 6,200 turns in 632 threads, from two processes with new and old savers, under 5 kills of a node and 6 pauses of all nodes. 989 turns were aborted, 1,227 left their
  stream early, and 123 failed with storage errors. No confirmed turn was lost or repeated, also in subgraphs. There were no partitions.
- Subgraphs without a config hid no turn after an abort, the run's `timeout`, or `stepTimeout`: 16 combinations.
- 58 conversations of one writer with model compactions, approvals, streaming and reused contexts gave the model inputs of `MemorySession`.
  They had no false `ConflictError`, also with `TiermemCompactionSession`.
- Second streams that are piped elsewhere or come from a child process; 150 simultaneous runs of a thread; 300 `Send`s to one subgraph.
- The 12 existing scripts for JS-16 to JS-19 and JS-21 to JS-25 passed, once each. I did not run those of JS-13 to JS-15 and JS-20.

## Leads

- `invoke(null)` on a deleted thread throws `EmptyInputError`, but its claim creates the group again. Old leaves no group (run once).
- A consumed async generator is stored as empty. A `Readable` whose listener took some chunks, and that was then paused without listeners, is stored truncated.
  The guide says that both throw (run once; old is the same).
- Claims contend: 300 `Send`s to a subgraph with `checkpointer: true` took 12 s instead of 7 s, and 150 simultaneous runs 4.5 s instead of 2.2 s (run once, busy machine).
- A manual compaction now sends all stored items, also those before a model's compaction item (`compaction.ts:80`, `:94`). They may exceed the model's context, where `responseId` worked (read).
- `applyHistoryTransaction` does not check a compaction item against the view of its run (read).
- Not tested: older LangGraph.js versions (JS-30), concurrent iterations of a download, and the new error for an empty token variable.
