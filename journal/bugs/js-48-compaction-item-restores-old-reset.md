# JS-48: a compaction item restored a history that was cleared long before

**Found by** a model tester. A regression of the fix of [JS-40](js-40-wrapper-model-compaction.md).

**Cause.** A session object kept the deleted items until its next plain append or pop. Reads and the other commits did not drop them.

**Fix.** The SDK makes no call between its clear and its append, so each read and each change of the object drops them. [JS-53](js-53-read-during-compaction.md) has narrowed that to reads that return new items.

**Test.** "a compaction item does not undo a reset that precedes ..." in `session.test.ts`.

**Cost.** A wrapper whose `addItems` reads first, or retries a failed append, is not protected, which is [ADAPTER-92](adapter-92-outdated-cache.md). As before, a reset is undone, with an error, if the object's very next call appends a new compaction item.

**Rejected.** A time limit: a slow wrapper would lose a concurrent turn.
