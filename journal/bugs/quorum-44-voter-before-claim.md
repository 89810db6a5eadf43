# QUORUM-44: a node becomes a voter before the claim lists it

**Found by** a model tester, as a lead: with a healthy archive, `declare-lost` did not know a node that had just joined. QUORUM-36 thus needed no fault of the archive.

**Cause.** The control leader compared the claim with the map only every 4 s.

**Fix.** The seed answers a join only after the control leader has replaced the claim, that has failed, or 4 s have passed.

**Test.** `claim_lists_a_node_before_it_becomes_a_member` failed without the fix. The script of QUORUM-41 no longer waits for the claim.

**Cost.** A join takes up to about 1 s longer, and 4 s longer if the archive hangs or a claim is being challenged.

**Remainder.** A node that is admitted after that timeout, or whose seed fails during the wait, falls under QUORUM-36.
