# QUORUM-63: the participants abort a loss that the coordinator has committed

**Found by** a model tester, as a gap in the fix of QUORUM-49. The coordinator committed while it was cut off. The others aborted, and its later return deleted all replicas.

**Cause.** They needed no answer from a coordinator that was declared lost, and a wiped participant claimed that it had never prepared.

**Fix.** Only a stored abort, or the boot that has sent the report, proves an abort. Otherwise the coordinator must answer, or the command must be repeated.

**Tests.** `wiped_participant_aborts_no_prepared_loss`, and `declaration_of_the_coordinator_aborts_no_prepared_loss`, which replaces a test that asserted the abort. They
were not run without the fix. The script failed before the fix, and passed three times with it, also with `--wipe`.

**Cost.** If the coordinator is destroyed between the phases, the named nodes cannot be kept.
