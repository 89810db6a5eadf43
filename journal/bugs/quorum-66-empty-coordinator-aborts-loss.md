# QUORUM-66: a coordinator without its volume aborts the loss that it has committed

**Found by** a model tester. The cluster served again, and lost all replicas when the volume returned.

**Cause.** `resolve_loss` counted the reply `Unknown` of the coordinator as proof that it had not committed.

**Fix.** That reply counts as no answer.

**Test.** `wiped_coordinator_aborts_no_prepared_loss` was not run without the fix. The script failed without it.

**Cost.** If the coordinator is wiped between the phases, the shards wait until the command is repeated.
