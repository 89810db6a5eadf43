# ERASE-25: `erase` leaves the packs of a shard that an accepted loss has dropped

**Found by** a model tester. Three nodes split a shard, archived a group of the child, and were lost before they replaced the claim.

**Cause.** Only the adoption of a missed claim started the sweep of the shard IDs that the map lacks.

**Fix.** The first listing of the claims after each accepted loss in the control group starts it.

**Test.** `erasure_removes_a_dropped_shard_that_no_claim_has_recorded` failed without the fix.

**Cost.** One listing of all shards after such a loss.
