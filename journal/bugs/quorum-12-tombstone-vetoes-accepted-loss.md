# QUORUM-12: a tombstone blocks `--accept-data-loss`

A model tester found it. The survivors had missed the removal of a voter. They needed its vote, and it answered only
with its tombstone.

**Cause.** The tombstone named an entry that was lost.

**Fix.** The floor records each accepted loss: the last kept position, and a far higher term in which the survivors
resume. A tombstone between the two is ignored, and a replica between them that is no survivor starts empty.

**Test.** `accepted_loss_overrules_the_tombstone_of_a_lost_entry`.

**Cost.** A learner that is ahead of all surviving voters is discarded. The fix needs cluster version 5.
