# QUORUM-43: beside a clone, an accepted loss makes the cluster a copy

**Found by** a model tester, who restored a clone before accepting the loss. The cluster then wrote no backups.

**Cause.** The fix of QUORUM-31 applied only if all foreign claims were dropped ones, and none was known.

**Fix.** The claims of copies and clones are ignored in that decision, and recorded as foreign. Any other foreign claim that is not a dropped one still
prevents the adoption. The listing that decides on the ownership now follows the adoption.

**Test.** `cluster_keeps_the_ownership_after_an_accepted_loss_beside_a_copy` failed without the fix. The script passed three times.

**Cost.** One more listing in each round, until the claims are classified.
