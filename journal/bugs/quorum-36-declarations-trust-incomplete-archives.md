# QUORUM-36: a declaration trusts an archive that may lack joins

**Found** by the review of the [previous fix](quorum-36-accepted-loss-without-join-markers.md).

**Cause.** Only an accepted loss checked that the archive records all joins. No declaration checked that the archive is not an older copy.

**Fix.** Every declaration without a control leader passes `require_complete_listing`. That now also requires the sequence markers that the answering node knows.

**Test.** `declaration_needs_an_explicit_option_if_the_archive_may_lack_joins`. Without the fix, the command succeeds.

**Cost.** With an archive that is not durable, the `declare-lost` after a power cut that has destroyed a control voter needs `--assume-no-other-quorum`.

**Open.** A copy from after the last known marker and before the joins passes the check. The survivors then have the inputs of a real loss.
`accepted_loss_is_refused_if_the_archive_is_rolled_back_to_before_the_joins` is an expected failure. Only a refusal of every command without a control leader would prevent it,
and an option that is always needed protects nobody.

## Why no fix is possible for the remainder

Take the moment at which the two survivors lose contact. In one run, the three other voters are destroyed then, and nothing writes to the archive again. In the other, three nodes join and replace them, and the archive
then returns to its state of that moment. While the new nodes reach neither the survivors nor the archive, the command reads the same maps, claims and markers in both runs. It exists to succeed in the first.

| Refusal | Result |
|---|---|
| Every declaration without a control leader needs `--assume-no-other-quorum`. | It refuses both runs alike, so the operator passes the option in both. The option also lifts the refusals that have evidence, for an emptied, outdated or not durable archive, so more second quorums would form. |
| A second option confirms only that the archive was never rolled back. | It keeps those refusals, but tells the runs no better apart: it restates a condition of the guarantees, and breaks the released runbook for every real loss. |
| The command waits for a sign of life in the archive. | A quorum that is paused or cut off from the archive gives none, for any length of the wait. The expected failure pauses it. |

`accepted_loss_is_refused_if_the_archive_is_rolled_back_to_before_the_joins` thus cannot pass together with the tests of a real loss.
