# JS-61 to JS-64: a run of a plain TypeScript session had the wrong view

**Found by** a model tester. In JS-61, JS-62 and JS-64, a model's compaction item restored a cleared history, or hid a turn of another writer. JS-63 failed the only writer.

| Bug | Cause | Fix |
|---|---|---|
| JS-61 | Each read replaced the view, so a retry took the read of the failed attempt for the model input. | A read changes the view only if the call stack shows that it is the model input. If the stack is hidden, the read before the last one counts, and a failed compaction restores it. |
| JS-62 | An agent that is a tool has the `RunContext` of its caller, and its read replaced that view. | A read within a run does not replace the view of an outer run, and later commits do not extend it. |
| JS-64 | After an output guardrail, the item arrives in `applyHistoryTransaction`, which did not check it. | A transaction with a compaction item is inserted like an append. A new session object finds the view through the context. |
| JS-63 | An automatic compaction replaced the pending call, which has the view. | It is skipped while a call of the last turn has no result. |

**Tests.** In `session-runs.test.ts`: "a retry of the same state does not restore a cleared history", "a compaction after a nested run", "... a blocked output", and "an automatic compaction keeps the call that a run resumes".

**Cost.** A nested run on the session object of its caller has the older view of that caller. If its model compacts, the items since then follow its summary again, and a second compaction of either run is refused.

**What remains of JS-62.** Two runs that overlap without being nested, and share both a `RunContext` and a session object, still have one view. The input is read before the trace of a run exists, so nothing relates a read
to its run, and keeping the older view would refuse a run that reuses the context of a failed one. Behind a queue, a nested run is not recognized either. The items stay stored.
