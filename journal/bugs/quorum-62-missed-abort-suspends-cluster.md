# QUORUM-62: a node that has missed an abort suspends a serving cluster

**Found by** a model tester, as a regression from the fix of QUORUM-49. A prepared node returned while the coordinator was down, and passed the loss on to all others.

**Cause.** Only the coordinator knew of the abort.

**Fix.** Each node stores its last 64 aborts, and the coordinator sends its own to all nodes. A prepared node asks all nodes, not only the participants.

**Test.** `late_participant_learns_of_an_abort_without_the_coordinator`, which was not run without the fix. The script failed before the fix, and passed three times with it.

**Cost.** A coordinator with an abort calls each node once in each boot, and keeps calling those that are down.
