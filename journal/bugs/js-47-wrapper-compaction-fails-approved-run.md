# JS-47: through a wrapper, a compaction after a tool approval always failed

**Found by** a model tester. Each retry executed the tool again. A regression of the fix of [JS-40](js-40-wrapper-model-compaction.md).

**Cause.** The resumed runner reads, appends the tool result, reads and clears. Its own append counted as a change between the two reads.

**Fix** (the marks were replaced in [JS-51](js-51-retried-resumption.md)). An append of results advances the read that it directly follows, if the run has seen the whole history. That requires that only results follow the batch of the calls, and that the history had not changed
between the first run's read and its append. Otherwise that append marks the calls in their metadata, because another session object may resume the run.

**Tests.** "is stored through a wrapper without another writer", and "is refused through a wrapper after ..." in `session.test.ts`.

**Cost.** An append of such results reads the whole history. Calls of an earlier release have no mark.
The sequence `getItems`, a run, `getItems`, `clearSession` and `addItems` with a summary is still refused once. These are the calls of an SDK compaction whose summary lacks a concurrent turn of the same object.

**Rejected.** Advancing the reads for every own append, or for every result: the compaction would delete a concurrent turn.
