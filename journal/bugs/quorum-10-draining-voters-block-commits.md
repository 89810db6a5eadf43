# QUORUM-10: commits fail while voters are draining

A model tester found it. With three drains, or one drain and two failures, large commits failed with "cannot write three
copies" until a learner had caught up.

**Cause.** A draining member was no holder from the start of its drain.

**Fix.** Commits and write-backs use a draining member after all other responsive members with space. Migrations still
avoid it. A first attempt changed only the choice of holders, and failed: the shard refused the locations, because the
leader had committed `SetExcludedHolders`. Leaders now only clear that set.

**Test.** `all_five_voters_are_drained_at_once` commits while all learners are paused.

**Cost.** Such a copy, or a hedged one, is moved once more.
