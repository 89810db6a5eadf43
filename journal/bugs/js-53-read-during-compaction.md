# JS-53: a read between the SDK's clear and its append let the compaction delete a concurrent turn

**Found by** a model tester. A regression of the fix of JS-48.

**Cause.** Every read confirmed the clear as a reset, which dropped the only copy of the deleted items.

**Fix.** A read confirms a clear only if it returns items that were stored after it.

**Test.** "keeps a concurrent item if the application reads after the clear" in `session.test.ts`.

**Cost: JS-56.** If only reads of the empty history lie between a reset and the append of a new compaction item, the reset may be undone, with `ConflictError`.

**Open: JS-55.** The item is still lost if a writer appends after the clear, and the object reads that before the SDK's append. These are the calls of JS-48, in which the reset must stay.
