# JS-76: a wrapper's repetition of a refused append stored the compaction item unchecked

**Found by** a model tester (`typescript/retried_append_stores_refused_compaction`). The summary then hid a concurrent turn, or restored a cleared history. The refusal of JS-72 had made that more frequent.

**Cause.** The first append took the replacement of the run, whatever its result, so the second one was a plain append.

**Fix.** After a skipped clear, the run keeps the digest of that append and its view until the append succeeds. An equal append gets the same check. After a clear that has deleted the items, nothing changes, because a
further refusal would lose them.

**Test.** The wrapper `retrying` in the table of `session-wrappers.test.ts`; nine of its eleven tests failed before.

**Cost.** One digest for each such compaction. A wrapper that changes the items for its second attempt, or repeats it outside the run, is not covered.
