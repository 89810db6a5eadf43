# JS-31: a model's compaction item restored a cleared history

A model tester inferred it from the code, and a test confirmed it. A compaction item covers what the model has seen. The session appended it unconditionally, so it restored a history that was cleared
during the run. It also hid a turn that another writer had appended meanwhile, because the runner starts the model input at the newest compaction item.

The session now accepts the context of a run, and records the items that the run has read or stored ([`run-views.ts`](../../typescript/src/openai-agents/run-views.ts)). One commit stores the compaction item
before all others. If a covered item is gone, or another writer has stored a compaction item, the run fails with `ConflictError`. Omitting only the compaction item was rejected: the runner passes no input that precedes it, so the question of the turn would be lost.

Such a turn takes one more read of the history. [JS-35](js-35-resumed-run-restores-history.md) covers resumed runs.

The tests are "a model's compaction item" and "runs that reuse a context" in `session.test.ts`.
