# ADAPTER-52: the rollback of a compaction duplicated the history

**Found by** a model tester, as a regression of the fix of ADAPTER-46. A clear timed out while the oldest encrypted item expired.

**Cause.** The rollback appended everything after the common prefix of the old and the current history, which was empty.

**Fix.** The rollback appends only absent items, counted as a multiset. It is skipped if a subclass reads an unchanged group version.

**Test.** `test_rollback_after_an_expiry_duplicates_nothing`, seen to fail without a fix.

**Cost.** Below a wrapper class of the application, an item that expired during the failed clear counts as absent, and is appended again.

**Failed attempt.** [A write buffer](../attempts/adapter-51-write-buffer.md).
