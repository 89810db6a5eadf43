# QUORUM-50: an interrupted claim challenge reverses `take-ownership`

**Found by** a model tester. A snapshot accepted a loss, and stopped during its challenge. The original took the ownership, and stopped.
The snapshot restarted, became the owner, and deleted a pack of the original.

**Cause.** Until the first classification after an accepted loss, any claim with a lower `resume_term` counted as dropped, whenever it was written.

**Fix.** The accepted loss of the control group stores the IDs of the claims that the command has read. Only these can be adopted.

**Test.** `interrupted_challenge_does_not_reverse_take_ownership` failed without the fix. The script passed three times.

**Cost.** If declared nodes still run and replace their claim between the command and the challenge, the survivors become a copy, and need
`archive take-ownership`.

**Not tested.** An original that takes the ownership in a full archive, where it cannot replace its claim.
