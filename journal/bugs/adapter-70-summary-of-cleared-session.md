# ADAPTER-70: a skipped clear stored the summary of a cleared session

**Found by** a model tester. `clear_session` of a subclass skipped an empty session, and another writer cleared during the model
call.

**Cause.** Only a clear or a pop checked the input.

**Fix.** The input is checked before the first call of the replacement. [The undo log](../design/session-undo-log.md) describes the design,
its cost and the rejected alternatives.

**Test.** `test_skipped_clear_keeps_a_clear_during_the_model_call`, seen to fail without the fix.
