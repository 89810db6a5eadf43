# TIME-21: the time that the entry of a commit took shortened its TTL

- **Cause:** The start preceded the proposal. Only the call itself corrected it, with a second entry that an expiry could overtake.
- **Fix:** The TTL starts with a [stamp](../design/ttl-stamps.md), whose time follows the apply.
- **Tests:** `slow_proposal_of_a_crashed_leader_does_not_shorten_the_ttl`, which was an expected failure, and `proposal_that_outlasts_the_ttl_does_not_shorten_it`.
- **Limit:** The TTL counts from the moment at which the commit takes effect. A response that takes longer than the TTL afterwards arrives after the expiry.
