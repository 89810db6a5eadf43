# QUORUM-40: two rolled-back disks use an old acceptance of data loss again

**Found by** a model tester. The disks of two survivors were copied before their replacements joined. After a rollback, they served old values behind a partition.

**Cause.** The acceptance is stored with the floor, and only a newer map has its end.

**Fix.** A boot uses an acceptance only after the command, or a heartbeat response of the control leader, has reached it.

**Tests.** `rolled_back_survivors_do_not_use_an_accepted_loss_again` failed without the fix. `restarted_survivors_resume_after_a_repetition_of_the_command` covers the cost. The script
passed three times.

**Cost.** If all survivors of the control group restart before it has three active voters again, the operator repeats the command. The fix needs cluster version 5.
