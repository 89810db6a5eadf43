# QUORUM-36: a declaration trusts an archive that may lack joins

**Found** by the review of the [previous fix](quorum-36-accepted-loss-without-join-markers.md).

**Cause.** Only an accepted loss checked that the archive records all joins. No declaration checked that the archive is not an older copy.

**Fix.** Every declaration without a control leader passes `require_complete_listing`. That now also requires the sequence markers that the answering node knows.

**Test.** `declaration_needs_an_explicit_option_if_the_archive_may_lack_joins`. Without the fix, the command succeeds.

**Cost.** With an archive that is not durable, the `declare-lost` after a power cut that has destroyed a control voter needs `--assume-no-other-quorum`.

**Open.** A copy from after the last known marker and before the joins passes the check. The survivors then have the inputs of a real loss.
`accepted_loss_is_refused_if_the_archive_is_rolled_back_to_before_the_joins` is an expected failure. Only a refusal of every command without a control leader would prevent it,
and an option that is always needed protects nobody.
