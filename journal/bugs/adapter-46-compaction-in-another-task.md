# ADAPTER-46: a compaction through a class that calls from another task deleted another writer's item

**Found by** a model tester. A subclass, or a wrapper below `EncryptedSession`, used `asyncio.wait_for`. For the subclass it was a
regression of 86a5a7f.

**Cause.** The session found a compaction by stack frames, which another task lacks, and kept its version in a context variable, which
does not return to the parent task. The clear then had no condition.

**Fix.** `_session_compaction.py` wraps the SDK's four steps, and keeps one record for each running compaction. While that replaces
the items, a clear requires every version that it may have read. A call matches by session ID or by the inherited context, so the
instance, task, thread and stack do not matter. A refused or atomic replacement gets no rollback, and any other rollback removes only
what the compaction added. ADAPTER-50 is the remainder.

**Test.** `test_openai_agents_dispatch.py`: four kinds of class, four ways to dispatch, and a write or failure at each step. The tests of
concurrent items, clears and rollbacks were seen to fail without the fix.

**Cost.** The import patches private methods of the SDK, and warns if one is absent. A plain `clear_session` in the same process during a
replacement that is not atomic can raise `ConflictError`.

**Rejected.** A rule on the calls alone: below a wrapper, a compaction is read, read, read, clear, which a program that really clears
may send too. Refusing a clear after any unseen write would break it, and the SDK's last read sees the write anyway.
