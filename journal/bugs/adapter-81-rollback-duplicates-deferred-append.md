# ADAPTER-81: a rollback duplicated a deferred append

**Found by** a model tester. `add_items` of a class returned before its commit, and a cancelled compaction stored the history twice.

**Cause.** The log restored the history before the append of the class arrived.

**Fix.** The rollback reads through the class, and waits for the writes that this starts. If the class returns the history in addition
to the stored items, the log leaves the append to it. Otherwise the log restores the history, and a later append of the same objects is
dropped. They are private copies, and any deletion of this process in the group ends the rule. Applying both rules to one session lost
the history in 27 cases of a matrix, so they exclude each other.

**Test.** `test_deferred_rollback_stores_the_history_once`, seen to fail without the fix.

**Cost.** The objects stay in memory until they arrive or the session has a deletion. A class that defers copies and reads from a cache
still stores them twice (ADAPTER-60).
