# ADAPTER-137: a run hid a concurrent copy

**Found by** a model tester. `copy_thread` and the first run of its target both succeeded in 109 of 200 attempts, and the state lacked the copied turns.

**Cause.** A run that had read an absent thread adopted any fence. One that had read an earlier copy kept its incarnation too.

**Fix.** Each copy stores a random ID in the fence, which later writers keep. A run or update that meets another ID than it has read raises `ConflictError`. A new incarnation would not do, because it would change the identity of the target as the source of further copies.

**Tests.** `test_run_does_not_hide_a_copy_after_its_read` and `test_first_update_does_not_hide_a_copy_after_its_read`.

**Cost.** A repeated copy without changes also fails a run that has read, but not yet committed.
