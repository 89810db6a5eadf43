# QUORUM-52: an outdated peer confirms an ended acceptance of data loss

**Found by** a model tester. A node without replicas was paused just after an accepted loss. It resumed beside two rolled-back survivors, which
then served old values behind a partition. This was a regression from the fix of QUORUM-47.

**Cause.** A boot adopted the confirmation of any peer, although the acceptance can end without that peer.

**Fix.** It adopts the confirmation only while the control group is resuming, and only from a survivor of the last loss of that group.

**Test.** `outdated_non_voter_confirms_no_accepted_loss` failed without the fix. The script passed three times.

**Cost.** If all surviving control voters restart before three voters are active, the operator repeats the command, even if other nodes kept running.

**Not tested.** A loss with three or more survivors, of which one is paused and two are rolled back.
