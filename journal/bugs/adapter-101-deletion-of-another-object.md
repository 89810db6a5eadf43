# ADAPTER-101: the deletion of another object counted as a clear

**Found by** a model tester. Two processes both stored their output if `clear_session` also deleted the object `title` of the group.

**Cause.** Any deletion of the process in that group made the other process's clear count as that of the class.

**Fix.** The deletion observers receive the name ranges, and the compaction ignores those outside the range of the items.

**Test.** `test_deletion_of_another_object_is_no_clear`, seen to fail without the fix.

**Cost.** From the code, such a deletion no longer exempts a class that empties the group through another process from ADAPTER-50.
