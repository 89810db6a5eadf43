# BACKUP-66: a restore that asks for `--incomplete-backups` leaves the claim of a copy

**Found by** a model tester (`backup/refused_restore_leaves_claim`). A cluster that was then restored on other nodes erased nothing in the archive until `archive forget`.

**Cause.** That refusal bypassed the cleanup of the other refusals of a loaded plan.

**Fix.** It deletes the claim and the plan, in the same function as a failed load.

**Test.** `repeated_restore_keeps_no_result_of_the_earlier_command` compares the claims before and after the refusal.

**Cost.** The next command loads all shards again.
