# TIME-21: the time that the entry of a commit took shortened its TTL

- **Cause:** The start preceded the proposal. Only the call itself corrected it, with a second entry that an expiry could overtake.
- **Fix:** The TTL starts with a [stamp](../design/ttl-stamps.md), whose time follows the apply.
- **Tests:** `slow_proposal_of_a_crashed_leader_does_not_shorten_the_ttl`, which was an expected failure, and `proposal_that_outlasts_the_ttl_does_not_shorten_it`.
- **Limit:** The TTL counts from the moment at which the commit takes effect. A response that takes longer than the TTL afterwards arrives after the expiry.

## Below cluster version 6, no fix is left to try

This also holds for TIME-22 and TIME-14. The argument is from the [cases](../attempts/time-21-slow-proposal.md) and the rules of compatibility; nothing further was built.

- A correct start needs a stored time from after the apply, and an expiry that waits for it. Both change the effect of log entries, and until `upgrade finalize` each replica must apply them as the old release does.
- A new leader could delay its own expiries, but any node of the old release may lead next, and deletes by the stored start.
- A margin in the stored start covers only stalls below it, and makes every TTL late. A refusal of commits with a TTL would break the promise that nodes upgrade while they serve.

`upgrade finalize` is the fix. A cluster that 95fe88a6 has created or finalized is not affected.
