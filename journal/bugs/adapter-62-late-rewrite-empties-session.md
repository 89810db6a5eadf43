# ADAPTER-62: a late rewrite emptied a session

**Found by** a model tester. A shielded `add_items` cleared and appended after the rollback. 86a5a7f kept the output.

**Cause.** The late clear passed, and the late append was refused.

**Fix.** After a late deletion in the context of the failed replacement, appends to that session pass.

**Test.** `test_late_clear_permits_the_late_append`, seen to fail without the fix.

**Cost.** As in 86a5a7f, that clear is unconditional, so it also deletes items that were added after the class had read.
