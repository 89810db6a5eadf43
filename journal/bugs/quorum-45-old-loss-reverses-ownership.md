# QUORUM-45: an earlier accepted loss reverses `take-ownership`

**Found by** a model while fixing QUORUM-43, in the simulation. A snapshot had accepted a loss and was stopped. The original took the ownership, and was
stopped too. The snapshot then started, and became the owner again, which permits it to delete the packs of the original.

**Cause.** Any later claim with a lower `resume_term` counted as dropped by the loss.

**Fix.** The map records that the claims have been classified after an accepted loss. Later claims are foreign.

**Test.** `earlier_accepted_loss_does_not_reverse_take_ownership` failed without the fix. There is no script.

**Cost.** One command for each accepted loss in the control group.
