# ADAPTER-44: a compaction through a subclass deletes another writer's item

**Found by** a model tester, as a regression of the fixes of ADAPTER-13 and ADAPTER-31. The subclass read in `clear_session`, read a
second session, or repeated a refused clear.

**Cause.** One slot held the version that the compaction had read. A later read overwrote it, and a refused clear emptied it.

**Fix.** The version is kept for each session until the clear succeeds, and reads during the replacement do not change it.

**Test.** `test_further_calls_of_a_subclass_do_not_unfence_a_compaction`.
