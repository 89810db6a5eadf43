# ADAPTER-52: the rollback of a compaction duplicated the history

**Found by** a model tester, as a regression of the fix of ADAPTER-46. A clear timed out while the oldest encrypted item expired.

**Cause.** The rollback appended everything after the common prefix of the old and the current history, which was empty.

**Fix.** In the context of the compaction, a rollback stores nothing (ADAPTER-51). Outside it, it appends only absent items. No cost.

**Test.** `test_rollback_after_an_expiry_duplicates_nothing`, seen to fail without the fix.
