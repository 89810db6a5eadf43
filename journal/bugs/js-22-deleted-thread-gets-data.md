# JS-22: a deleted thread got data again

A model tester found two ways. A first run with durability `exit` had no fence until its end, so it survived a deletion. The pending writes of `updateState` took their fence from the cache,
which a read after the deletion had replaced, and so created the group again.

The claim of a first run now creates the fence, at the cost given in [JS-13](js-13-failed-run-hides-next-turn.md). Pending writes outside a run require an existing fence, and those of `updateState` also their
checkpoint, which covers a reused thread ID. They take one more read unless the checkpoint is cached. Other writes may still precede their checkpoint, as they do behind a saver that rebuilds the config of a run.

The tests are "a deletion stops the first run" and "an update as ... stores nothing in a deleted thread" in `saver-runs.test.ts`.
