# CLIENT-20: a retry with a set is refused before `upgrade finalize`

**Found by** a model tester. It is a regression of CLIENT-16.

**Cause.** That fix removed the sorting of sets from the Python client, but nodes sort only from cluster version 5.

**Fix.** The client sorts sets again. A commit from before version 5 must still be retried with its dicts and lists in the same
order.

**Test.** `test_commit_is_retried_before_and_after_finalization`, which fails without the fix.
