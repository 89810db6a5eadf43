# ADAPTER-80: a rollback appended a history that was not deleted

**Found by** a model tester. A class had emptied its cache before a refused clear, or was cancelled before it cleared its replica. The
history was then stored twice.

**Cause.** The rollback trusted the view of the class, kept its append if the log had no deletion, and ignored a replica without one.

**Fix.** The log removes such an append, also from a replica. If the class then no longer reads the history, as one whose clear only
hides items, the append is stored again.

**Test.** `test_rollback_of_an_emptied_cache_duplicates_nothing` and `test_rollback_duplicates_nothing_in_an_uncleared_replica`, seen
to fail without the fix.

**Cost.** Up to two more reads through the class. The duplicate is visible until the repair. A mirror in another store still gets it,
as in 86a5a7f.
