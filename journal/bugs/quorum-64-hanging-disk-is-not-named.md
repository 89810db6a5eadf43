# QUORUM-64: an accepted loss does not name the node whose disk hangs

**Found by** a model tester, as a regression from the fix of QUORUM-49. The command reported no reply from the healthy coordinator.

**Cause.** The preparation had the same timeout as the command, 10 s.

**Fix.** It ends after 4 s, with an error that names the node, and that the client does not retry.

**Test.** `late_participant_learns_of_an_abort_without_the_coordinator` checks the name and the duration, and failed with a timeout of 5 s. The script passed three times.

**Cost.** That node still blocks the command until its disk works, or it is stopped and named too.
