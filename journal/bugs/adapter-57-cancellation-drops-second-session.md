# ADAPTER-57: a cancelled compaction dropped a copy of the history

**Found by** a model tester, as a regression of [the write buffer](../attempts/adapter-51-write-buffer.md).
A subclass copied the history to a second session before its clear. After a cancellation, neither had it.

**Cause.** The buffers committed in the reverse order of the calls, and the cancellation skipped the second.

**Fix.** The buffer is removed, so each write commits before it returns.

**Test.** `test_cancellation_keeps_a_copy_in_another_session`, seen to fail without the fix.

**Cost.** As in 86a5a7f, a compaction through a session class of the application is not atomic.
