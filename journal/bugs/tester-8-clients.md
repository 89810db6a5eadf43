# LangGraph.js and LangGraph in Python, 95fe88a6..5bcd8680

The report of a model tester. Tested on 5bcd8680 with five nodes. Each script failed in at least 3 of 3 runs, and its control passed.
The causes are read from the code and agree with the controls; no fix was built.
`_node.py` is an unchanged copy from `python/regressions/typescript`. Paths are below `typescript/src/langgraph/`.

## JS-42 | loss | The subgraph of a timed-out node inside another subgraph hides the next confirmed turn.

- **Promise:** TS6, and typescript.md: the calls of "the subgraph of a node that has timed out ... store nothing once another run has started". The rest of JS-36.
- **Trigger:** a slow model call, on LangGraph.js 1.8.3. A node of a subgraph has a `timeout`, and invokes a graph with `checkpointer: true` without its config. A retry or an `errorHandler` handles the timeout, so no run fails.
  The next turn is confirmed with the memory `ac`. The first attempt then ends, and the following turn has `abd`. `Promise.race` shows it too, even with the config passed. All three durabilities.
- **Cause:** `run-registry.ts:93` sets `rootStep` only for direct subgraphs of the root, and `taskId` is that of the enclosing subgraph, whose writes the root never sees. So `#hasOutlivedTask` (`runs.ts:211`) stays false
  for ever unless the root fails, and the overlapped subgraph stores a branch, which becomes the latest. The journal of JS-36 says that it counts "when the root's task ends"; it does not.
- **95fe88a6:** has it too.
- **Fix to try:** let the root record the ID of each checkpoint that has got a child (`parentId` in `putCheckpoint`), and count a subgraph as ended if one of its `checkpointIds` is among them. With durability `exit` those IDs
  are never stored, so also compare the root's task ID, which is in the first segment of the namespace or of a key of `checkpoint_map`, or count the root's exit put as the end of all its subgraphs.

Script: typescript/nested_subgraph_of_timed_out_node_hides_next_turn (deterministic)

## JS-43 | wrong answer | A node that has timed out starts its subgraph later, which replaces the next turn's question and gets its approval.

- **Promise:** the same sentence of typescript.md, and TS6.
- **Trigger:** a slow model call, on 1.8.3. A node with a `timeout` waits for a model, and then invokes a subgraph with `checkpointer: true` without its config. Turn b fails with `NodeTimeoutError`. Turn c, on another saver,
  interrupts in that subgraph with "pay c?". The model call of b ends. The user approves, and the result is `b: approved`: the failed turn is executed, and the confirmed turn c is gone from the subgraph.
  The late subgraph also stores its turn after the error of a sibling node, after an `errorHandler`, and after `Promise.race`.
- **Cause:** `#commitClaim` (`runs.ts:226`) refuses only an aborted signal. A subgraph that has outlived its task claims the scope afresh, so it is not overlapped and has the current head, and `canCommit` (`runs.ts:145`) accepts all its commits.
- **95fe88a6:** has it too.
- **Fix to try:** shared with JS-44. Make the claim of a subgraph conditional on the owner object of its root, and refuse it if that has changed and the subgraph has outlived its task. A check of `#hasOutlivedTask()` alone
  would also refuse subgraphs that a node starts and does not await, so limit it to namespaces without a task ID.

Script: typescript/late_subgraph_of_failed_run_takes_approval (deterministic)

## JS-44 | wrong answer | The earlier of two overlapping delta runs fails, but its subgraph replaces the later run's question and gets its approval.

- **Promise:** LC15 ("with a `DeltaChannel`, the earlier run fails"), and CL4: a `ConflictError` has no effect.
- **Trigger:** plain use, on 1.8.3: a user sends a second message while the first waits for a model. The root has a `DeltaChannel`, and calls a subgraph with `checkpointer: true`, with its config. The later run c interrupts with "pay c?".
  The earlier run b then enters the subgraph, stores its own question there, and fails with `ConflictError`. The approval gives `b: approved`. Without an interrupt, the subgraph keeps the turn of the failed run, which the root lacks.
  Seen with eight ways to call the subgraph and all durabilities. With `async`, it also happens after the root's commit has already been refused.
- **Cause:** a subgraph inherits only the fence of its root (`run-registry.ts:90`). Its claim and commits (`runs.ts:149`, `:227`) have no condition on the root's owner, and `canCommit` ignores `hasFailed` and the overlap of the root.
- **95fe88a6:** has it too.
- **Fix to try:** if the root has delta channels, add its owner and delta owner to the conditions of the subgraph's claim, and fail at once if they have changed.

Script: typescript/subgraph_of_overlapped_run_takes_approval (deterministic)

## JS-45 | wrong answer | With LangGraph.js up to 1.4.10, a node still runs after `updateState` has replaced its result.

- **Promise:** I5 and LC14. The package allows these versions. The rest of JS-30.
- **Trigger:** plain use. Of two parallel nodes one has finished, and `pay` waits at an interrupt or has failed. `updateState(config, {...}, "pay")` declines the payment. With `MemorySaver`, `next` is `["report"]`.
  With `TiermemSaver` it is `["pay", "report"]`, and `invoke(null)` runs `pay` again. Seen on 1.0.0, 1.3.7 and 1.4.4. The code of 1.4.10 is the same, and 1.4.21 has changed it. The PostgreSQL saver was not compared.
- **Cause:** these versions also *empty* channels without a new version, here the trigger `branch:to:pay`. `isChanged` (`writer.ts:75`) covers only the channels that have a value, so `writer.ts:101` inherits the emptied one from the parent.
- **95fe88a6:** has it too.
- **Fix to try:** an update inherits no channel that its `channel_values` lack, as with `MemorySaver`. A delta channel then replays from an earlier snapshot. Or add `@langchain/langgraph` as an optional peer dependency with a lower bound.

Script: typescript/update_keeps_replaced_task_with_old_langgraph (deterministic)

## JS-46 | promise | A `getState` in a tool counts as a new run, so a delta run fails although nothing overlaps it.

- **Promise:** LC15, which permits `ConflictError` only after a deletion or an overlapping run. `MemorySaver` completes the turn.
- **Trigger:** plain use, but a rarer style, on 1.8.3 and 1.4.4. A node creates its tools as closures, and runs them through a `ToolNode`. A tool calls `graph.getState({ ...nodeConfig, configurable: { thread_id } })`.
  The read claims the thread, and the run fails with "was deleted, or another run continued it". A read of another thread claims that thread.
- **Cause:** `isRunConfig` (`run-registry.ts:19`) recognizes a node's config only by comparing it with the ambient one. Inside such a tool the ambient config differs, so `startRun` registers a new root.
- **95fe88a6:** has it too.
- **Fix to try:** also use the node's `executionInfo` or signal, remembered in a `WeakSet`; or document that a state read must not spread the config of a node.

Script: typescript/state_read_in_tool_fails_its_run (deterministic)

## What held

One run each. Python: langgraph 1.3.7 with langgraph-checkpoint 4.4.3, and 1.3.2 with 4.4.0. LangGraph.js: 1.8.3 with core 1.5.7, and 1.4.4, 1.3.7 and 1.0.0 with core 1.1.48.

- **Python against `InMemorySaver`:** 1,919 random operations on both versions, with resumes, replays, updates, subgraphs, delta and transcript channels, copies and prunes. One differed: the state right after a run that LangGraph
  had refused with `InvalidUpdateError`. The stored writes were equal a moment later, so LangGraph probably does not wait for that put.
- **Migration:** 276 operations on threads after two migrations from SQLite equal `SqliteSaver`. 700 store items over six reruns, from SQLite and from PostgreSQL, with puts, deletions, refreshes and conflicts on both sides,
  had the values and the failures of a model of the guide. That model does not compare expiry times.
- **ADAPTER-153, 156 and 157:** their scripts pass. I found no gap in the last two by reading.
- **Python deletions, copies, prunes and `delete_for_runs` during a run:** 441 combinations on each version. None of 160 runs, most of them started by a node, restored a deleted or overwritten thread.
- **LangGraph.js 1.8.3 against `MemorySaver`:** 821 operations. Two differed by the timing of parallel nodes. In one, only `MemorySaver` showed a later write in an earlier checkpoint.
- **LangGraph.js deletions, aborts and overlaps:** 930 combinations of invocation styles on each of 1.8.3, 1.4.4 and 1.0.0 showed only JS-44.
- **The TypeScript store against `InMemoryStore`:** 2,500 operations with large integers and all comparison operators gave equal items. One semantic search had another order, which I did not examine.
- **Load:** 130 s in both languages with a timeout of 2 s, under 2 kills, 6 pauses and 4 cuts of two nodes, and 4 pauses of all nodes. 4,811 confirmed and 136 failed turns, 504 prunes and copies, and 2,480 store writes.
  No confirmed turn or item was lost or repeated, and no call had a `ConflictError`.

## Leads

- On 1.4.4, durability `exit` can store a checkpoint as its own parent. With a `DeltaChannel`, my comparison then ran out of memory; I did not determine in which saver. Three other delta states on 1.4.4 had writes
  in `MemorySaver` that `TiermemSaver` lacked, after replays or an update as `__input__`.
- On 1.4.4 and 1.0.0, the tests of deletions and overlaps had unhandled rejections with `ConflictError`, which end a Node.js process by default. 1.8.3 had none; it attaches a handler to the promises of the saver.
- By the code, JS-44 can also fail *both* runs, if the later one is inside a subgraph with a `DeltaChannel`.
- By the code, the empty group that a crashed first run with durability `exit` leaves (ADAPTER-151) makes a migration of that thread ID fail with "it has other checkpoints or writes".
- By the code, the copy of ADAPTER-156 is not repeated if the migration is killed between its provisional ledger entry and its commit, and the item is older in the source.
- Not run: `prune` on an incomplete copy, threads from PostgreSQL, and a rolling upgrade.
