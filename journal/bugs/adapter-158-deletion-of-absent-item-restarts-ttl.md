# ADAPTER-158: the deletion of an absent item restarted the TTL of its group

**Found by** a model tester.

**Cause.** Since ADAPTER-155 it is a commit, and each commit was a touch and restarted the TTL. An import would avoid only the touch.

**Fix.** From cluster version 7 on, a commit that only deletes objects which it requires to be absent keeps the times of the group, and promotes nothing. It still takes a version and enters the deletion filter.

**Test.** `deletion_of_an_absent_object_keeps_the_times_and_refuses_a_late_put`, `test_deletion_of_an_absent_item_is_no_touch_and_restarts_no_ttl`, and "the deletion of an absent item is no touch" in TypeScript.

**Cost.** Until `upgrade finalize`, such a deletion is still an ordinary commit.
