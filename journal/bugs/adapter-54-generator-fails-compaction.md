# ADAPTER-54: a generator of items failed a compaction

**Found by** a model tester, as a regression of the fix of ADAPTER-46. A subclass passed a generator to `add_items`, which raised `ValueError`.

**Cause and fix.** `add_items` iterated twice over `items`. It now makes a list first. No cost.

**Test.** `test_replacement_reads_its_own_writes_and_accepts_a_generator`, seen to fail without the fix.
