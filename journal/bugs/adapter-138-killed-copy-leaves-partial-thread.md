# ADAPTER-138: a killed copy left a middle turn as the latest

**Found by** a model tester. A worker died in an overwriting copy of 2,300 turns. `get_state` returned turn 1,591 without an error.

**Cause.** Nothing marked a copy with several commits as incomplete.

**Fix.** The first commit marks the fence, and the last removes the mark. Until then, reads, runs and copies from that thread raise `ConflictError`. An error after the first commit is `OutcomeUnknownError`.

**Tests.** `test_interrupted_update_of_a_copy_has_only_correct_states` accepted any subset of the history, and now requires the refusals. It and `test_deletion_of_a_run_leaves_none_of_its_data_in_a_copy` expect the new class of the error.

**Cost.** The target is unreadable during such a copy. Workers of earlier releases ignore the mark.
