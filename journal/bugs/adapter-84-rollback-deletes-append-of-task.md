# ADAPTER-84: a rollback deleted the append of a task that the class had started

**Found by** a model tester. A listener that `clear_session` had started appended through its own session.

**Cause.** The task inherited the context, so its append counted as the compaction's.

**Fix.** Unknown items from another task are foreign if the class uses other, fixed instances, or if they precede its deletion and come
through another instance. All appends of other tasks stay if the clear fails before its deletion.

**Test.** `test_rollback_keeps_the_append_of_a_listener` and `test_refused_compaction_keeps_the_changes_of_another_writer` with
`inherits_context`, seen to fail without the fix.

**Cost.** A rollback keeps transformed output that such a class appends through a new instance in another task. A listener that shares
the instance, or follows the clear of a class without a fixed one, remains ADAPTER-91.
