# ADAPTER-61: a compaction that cleared by popping deleted a concurrent item

**Found by** a model tester. An item added during the model call was lost, unlike with 86a5a7f.

**Cause.** Only a clear checked the version that the compaction had read.

**Fix.** The first pop in the context of a replacement requires that version. Later pops refuse an item that is newer than it.

**Test.** `test_clear_with_pops_keeps_a_concurrent_item`, seen to fail without the fix.

**Cost.** ADAPTER-67 and ADAPTER-68 now apply to such a class too. Pops outside the context remain ADAPTER-50, and those of the
rollback are ADAPTER-69.
