# ADAPTER-88: a rollback stored a filtered view

**Found by** a model tester. `get_items` truncated items or returned a window, and a cancellation replaced the history by that view.

**Cause.** The log kept any restored version that differed from the deleted items, because a clear can change the encoding.

**Fix.** The log replaces that version by the original items, and stores it again if the class then no longer reads them. It still
stays if it has more items, or if it is encoded, has as many, and the class reads from a cache.

**Test.** `test_rollback_restores_the_items_behind_a_view`, seen to fail without the fix.

**Cost.** One more commit and up to two more reads through the class in such a rollback.
