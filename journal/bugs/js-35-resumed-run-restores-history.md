# JS-35: the compaction item of a resumed run restored a cleared history

A model tester cleared a session, or completed a turn, while a run waited for an approval. The session took the read before the tool result as the model's input, which in fact comes from the `RunState`.

A call without a result now has the view of its run in its metadata ([`pending-calls.ts`](../../typescript/src/openai-agents/pending-calls.ts)), and the append of its result restores that view.
If the call is absent, has been moved or has no view, a later compaction item fails the run with `ConflictError`. So does a compaction item of any run without a recorded read.
Taking all items before the call as covered was rejected, because another writer can append or clear during the first model call.

The append of such a call or result reads the whole history. A run that 95fe88a6 has interrupted fails if its model compacts. Calls that a subclass has encrypted are not recognized, so their view is still the later read.

The tests are "the compaction item of a run that resumes" in `session.test.ts`.
