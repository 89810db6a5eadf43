# Clients and connectors

A model tester tested 3da70ed5. The models and the compaction endpoint in the scripts are mocks. `_node.py` and `_openai.py` are unchanged copies of the project's helpers.

## JS-61 | wrong answer | On a plain TypeScript session, the retry of a run that failed with `ConflictError` restores a history that another client has cleared.

**Promise.** typescript.md: if another writer has removed items, "the run fails with `ConflictError`, because its compaction item would restore them". It admits the retry of a failed `RunState` only for wrapper classes (JS-57).

**Trigger.** No wrapper, no fault. A run awaits an approval, and another client calls `clearSession`. The resumed run's model compacts, and the run correctly fails. The application calls `run` again with the same `RunState` object. That succeeds, and the next model input has the summary of the cleared history.

**Cause.** `RunViews.recordRead` (typescript/src/openai-agents/run-views.ts:19) makes the previous read the covered view, and a failed `#insertCompaction` (session.ts:288) leaves the views as they are. The runner reads before each attempt, so the retry takes the read of the failed attempt for the model's input. From the code, a first attempt that fails with another error, such as `UnavailableError`, has the same effect, and would also hide a concurrent turn.

**95fe88a6** restores the history already in the first attempt (JS-35).

**Fix to try.** If `#insertCompaction` fails for any reason, set the current view back to the covered one, or to unknown. A new run with that context reads twice, so it is not affected.

Script: typescript/retried_state_restores_cleared_history (deterministic)

## JS-62 | loss | If an agent that is a tool uses the session of its caller, a compaction by the caller's model hides another client's turn, or restores a cleared history.

**Promise.** typescript.md: items that another writer has appended during the run move behind the compaction item, and a removal fails the run.

**Trigger.** A plain `TiermemSession`, no fault. `agent.asTool({ runOptions: { session } })` gets the session object of the outer run. Another client completes a turn or clears the session during the outer run, before the nested one. The outer model then compacts, and the run succeeds. The confirmed turn stays stored, but is in no later model input; so is the nested turn. After the clear, the summary brings the old history back. With a second session object for the nested run, both cases are correct.

**Cause.** The SDK passes the outer `RunContext` to the nested run, and `RunViews` has one view for each context (run-views.ts:17 to 24). The nested run's read replaces the view of the outer run. From the code, so does any concurrent run with that context, and a tool that calls `getItems(undefined, runContext)`.

**95fe88a6** has it too (JS-31).

**Fix to try.** A context alone does not identify a run. Keep the views of all reads of a context that no final append has ended, and take only what all of them cover. Or refuse the compaction item if two such reads differ.

Script: typescript/nested_run_restores_cleared_history (deterministic)

## ADAPTER-160 | wrong answer | In Python, a model's own compaction item restores a history that another client has cleared, and follows a concurrent turn that it does not cover.

**Promise.** CHANGELOG.md: "A compaction replaces only the items that its summary covers, and restores no cleared history." OA1: processes can share a session. openai-agents.md does not mention a model's compaction item. This is JS-31 in Python.

**Trigger.** A plain `TiermemSession` and `ModelSettings(context_management=[{"type": "compaction"}])`; no fault. During the model call, another client clears the session. The run succeeds, and `get_items` has the summary of the cleared history. If the other client completes a turn instead, that turn precedes the item, so the SDK's `Compaction` capability drops it from the model input. It stays stored.

**Cause.** `add_items` (python/tiermem/openai_agents.py:125) appends any item unconditionally. The SDK omits an outdated compaction item, but only after appends through the same session object (`_session_writes` in `agents/run_internal/session_storage.py`). From the code, the SDK's own sessions have the same gap.

**95fe88a6** has it too.

**Fix to try.** Record the tail ID of a run's read and appends in a context variable, as `_compaction_tail` does. If the tail differs at the commit, omit the model's compaction item, as the SDK does. That loses nothing, because the Python runner stores the whole turn. A resumed run has no read, so its item would be omitted.

Script: python/model_compaction_restores_cleared_history (deterministic)

## ADAPTER-161 | loss | A manual compaction deletes the items that the default limit of an outer `EncryptedSession` hides.

**Promise.** openai-agents.md: a manual compaction "replaces only the items that its summary covers", and is refused if "the default limit of the session hides some". The rest of ADAPTER-130.

**Trigger.** One writer, only classes of the SDK. `session = EncryptedSession(id, OpenAIResponsesCompactionSession(id, TiermemSession(...)), key)`, then `session.session_settings = SessionSettings(limit=4)` and `run_compaction({"force": True})`. Four of six confirmed turns are deleted without a summary.

**Cause.** The setter stores the settings on the compaction session, so `_select_summarized_items` (python/tiermem/openai_agents.py:334) sees no limit on the `TiermemSession`, and returns all objects.

**95fe88a6** has it too.

**Fix to try.** In `replace_suffix`, compare the snapshot with what the SDK has sent (`session_items` in `_run_compaction_locked`) instead of inferring that from a setting. At least also resolve the limit of `compaction.wrapper.session_settings`.

Script: python/limit_of_encrypted_session_loses_history (deterministic)

## JS-63 | promise | With one writer, an automatic compaction at an approval makes the resumed run fail with `ConflictError` if its model compacts.

**Promise.** typescript.md permits the error only after another writer's removal or compaction, or if the session has not stored the tool call.

**Trigger.** A plain `TiermemCompactionSession`. Its automatic compaction is due when a run stops for an approval. After the approval the tool runs, and the model emits a compaction item. The run fails, its reply is not stored, and the history ends with a result without a call. The SDK's compaction session on a `MemorySession` completes the run. It showed in 5 of 61 random histories with one writer. It differs from JS-58, which needs a rejection.

**Cause.** `runCompaction` (typescript/src/openai-agents/compaction.ts:104) replaces the pending call, whose metadata has the view of the run, so `restoreView` (pending-calls.ts:85) finds none. Without a model's compaction, the result is still stored without its call.

**95fe88a6** completes the run, so this is a regression.

**Fix to try.** Skip a compaction while the history has a call without a result, as the Python SDK does.

Script: typescript/compaction_before_approval_fails_resumed_run (deterministic)

## JS-64 | loss | A run that resumes after an output guardrail stores its model's compaction item unchecked, which hides another client's turn or restores a cleared history.

**Promise.** typescript.md: items that another writer has appended during the run move behind the compaction item, and a removal fails the run.

**Trigger.** A plain `TiermemSession`, no fault. Another client completes a turn or clears the session during a run. The model calls a tool and compacts, and an output guardrail trips. The application resumes with `error.state`, and the guardrail passes. The run succeeds. The other turn stays stored, but is in no later model input. After the clear, the summary brings the old history back. The random histories also showed the restoration without a tool call.

**Cause.** The runner stores the accepted output, with the compaction item, through `applyHistoryTransaction` with `replace_suffix` (seen in a trace of the calls). That method (typescript/src/openai-agents/session.ts:185) checks only the suffix, and never calls `planInsertion`. The runner also reads twice before it, so the covered view is no longer the model's input; the fix of JS-61 alone does not help.

**95fe88a6** has it too (JS-31).

**Fix to try.** Keep the view from the time of the blocked output, and check each transaction that has a compaction item against it, at any position. Without a tool call, the item probably arrives by `replaceHistoryWithCompaction`, so that path needs the same view.

Script: typescript/accepted_output_restores_cleared_history (deterministic)

## What held

- **HTTP and MCP with TLS, for 120 s** with kills, SIGTERM, pauses and partitions of up to three nodes, and five splits; about 9,000 calls. Appends with and without request IDs were applied at most once, at their offsets, and never after a definite error. Conditional puts of up to 5 MB, their replays, digests, two tenants, replayed namespace deletions, and conditional MCP saves, reads and searches were correct. No write succeeded after `token revoke` had returned.
- **100 deletions and TTL changes of a namespace on six shards,** raced with expiry, revocation and admission timeouts. Each partial deletion answered 504.
- **Range downloads of 79 MB** through all nodes during a node's kill. All were interrupted, and each was a correct prefix.
- **About 100 single requests:** unusual names and paths, empty headers, reused request IDs, chunked against sized retries, floats, namespace tokens, a recreated tenant, and MCP arguments.
- **963 random Python histories** with up to three writers: automatic and manual compaction, response IDs, limits, codecs, both orders of `EncryptedSession`, streaming, approvals, pops and clears. 537 had kills, pauses and shared session objects. None lost, repeated or restored an item. They had no compaction item of a model.
- **About 2,900 random TypeScript histories,** also with compaction items of the model; 910 had kills and pauses. They showed only JS-63 and JS-64.

## Leads

- A repeated `save_memory` with the same text and no `embedding` removes the stored embedding, so a vector search no longer finds the memory. The manual says that a repeated call "adds nothing" (seen).
- `DELETE` of a namespace succeeds with a request ID that a `PUT` in it has used, while a group's `DELETE` is refused (seen). A `PUT` ignores `Range` and `If-Unmodified-Since` (seen).
- A forwarded range download does not resume after a node's kill, also on the surviving nodes (seen; the manual permits it).
- A retry of a live `RunState` after a refused compaction item once ended with the SDK's `UserError` "A settled resumed Session append is missing its compaction authority" (seen once).
- A pop just after a model's compaction item may be undone by the automatic compaction, because `replaceHistoryWithCompaction` does not update `#seenItems` (read).
- Not tried: tokens and ETags after a restore, wrong clocks with expiring tokens, MCP cancellation under faults, the TTL of `EncryptedSession`, and SDK 0.30 and 0.31.
