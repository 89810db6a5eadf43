# API-10: the deletion of an empty range creates an absent group

**Found by** two model testers, one through a check of recorded histories. It also bypassed the byte quota. It is a regression of
SERVER-3.

**Cause.** `remove_overlaps` dropped empty ranges, and a commit without operations creates its group.

**Fix.** One range remains if all are empty.

**Test.** `test_deletion_of_an_empty_range_creates_no_group`, which fails without the fix.
