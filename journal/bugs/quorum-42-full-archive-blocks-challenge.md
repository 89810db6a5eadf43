# QUORUM-42: after an accepted loss, a full archive cannot be emptied

**Found by** a model tester. No pack was deleted, and `archive take-ownership` failed with 507.

**Cause.** The challenge of QUORUM-31 is a PUT, and preceded every listing of the claims.

**Fix.** `take-ownership` adopts the dropped claim without a challenge. A warning and the error name that command.

**Rejected.** Adopting the claim automatically, or deleting it as the challenge. A running original cannot answer in a full archive, so a snapshot of it
would take the ownership and delete its packs.

**Test.** `take_ownership_adopts_a_dropped_claim_in_a_full_archive` failed without the fix. The script passed three times.

**Cost.** The operator must raise the capacity or run the command.
