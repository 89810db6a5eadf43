# QUORUM-72: a snapshot reverses `take-ownership` in a full archive

**Found** as the lead on QUORUM-50, and reproduced in the simulation. The command kept the previous claim if the archive was full. A stopped snapshot that had accepted a loss later
adopted that claim, and became the owner.

**Fix.** The command replaces the claim with an empty one, and fails if the archive refuses that too.

**Test.** `interrupted_challenge_does_not_reverse_take_ownership_in_a_full_archive` failed without the fix.
