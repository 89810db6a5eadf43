# ADAPTER-83: two processes stored both outputs

**Found by** a model tester. Two processes passed the input check before either cleared.

**Cause.** The first clear accepted an empty session, because the class might have deleted the group itself.

**Fix.** The clear of a replacement leaves the empty group. A compaction that finds such a group is refused and restores nothing,
unless a client of its process has sent a deletion without a `TiermemSession`. Refusing an absent group too was tried and rejected: a
class that clears through another process would lose its history. In a stress test with two processes, 21 of 420 sessions had
duplicates before, and none after.

**Test.** `test_replacement_yields_to_that_of_another_process`, seen to fail without the fix.

**Cost.** A class that empties the group through another process without deleting it loses the history if it then clears locally or
fails (ADAPTER-50). A class that skips the clear of an empty session can still store both outputs (ADAPTER-60, from the code).
