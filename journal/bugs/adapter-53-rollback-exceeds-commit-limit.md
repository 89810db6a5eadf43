# ADAPTER-53: a cancelled compaction emptied a session of over 9,999 items

**Found by** a model tester, with a subclass and 10,500 items.

**Cause.** The rollback appended the history in one commit, which was refused. Its removal of the output also rewrote all other items.

**Fix.** A rollback halves an append that exceeds a limit, and rewrites only the items after the output.

**Test.** `test_failure_keeps_more_items_than_fit_in_a_commit`, seen to fail without the fix.

**Cost.** An oversized append during a rollback is not atomic.

**Failed attempt.** [A write buffer](../attempts/adapter-51-write-buffer.md).
