# BACKUP-68: two overlapping restores discard each other's plans

**Found by** a model tester (`backup/overlapping_restores_never_finish`). It is a regression of the fix of BACKUP-64.

**Cause.** With `--accept-data-loss`, each call discarded a plan whose ID it did not know. Two commands with different options replaced each other's plans in the same way.

**Fix.** Only the first call of a command replaces the plan of another one. A later call that finds such a plan fails with "another `tiermem restore` has replaced the plan". Comparing the IDs alone would also
fail a command that has missed the response with its own next plan, so each plan names its predecessor.

**Test.** `later_of_two_overlapping_restores_finishes_and_the_earlier_one_fails`. `restarted_coordinator_reports_the_rolled_back_shards` covers the missed response.

**Cost.** The earlier command fails. Two commands that start at the same moment on different coordinators can both fail; repeating one finishes the restore.

## Changed tests

`finish_restore` had counted 240 sleeps, so its 60 s excluded the calls. It uses `wait_until` with 60 s again, as its two first scenarios did before.
The interrupted command of `repeated_restore_keeps_no_result_of_the_earlier_command` now waits for the second plan by its ID, within 60 s, and also checks that this plan skips a backup.
