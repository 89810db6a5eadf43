# QUORUM-78: a repaired shard elected no leader

Fixed; a hang. The test is `replicas_that_halt_during_a_log_write_elect_a_leader_after_the_repair`.

**Cause.** A halted replica took no input, and so missed the confirmation of a log write that was running when it halted. Votes and pre-votes wait for all earlier
writes of their replica. Only a later write would have confirmed that one too, and without a leader none began. Two such replicas and one lost voter left no quorum.

**Fix.** The confirmation also reaches a halted replica. It only queues messages, which are sent after the repair.

The logs of the original failure were not kept. The cause was found by reading, and the test shows the same symptom without the fix.
