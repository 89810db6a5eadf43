# TIME-14: a jump that three nodes could not refute started TTLs in the future

- **Cause:** A commit had to store a start at once, and only the latest time of any peer was safe.
- **Fix:** The [stamp](../design/ttl-stamps.md) waits until the clocks agree, or for about as long as they differ.
- **Tests:** `jump_of_one_of_three_machines_starts_no_ttl_in_the_future`, which was an expected failure, `ttl_starts_at_the_end_of_a_dispute`, and
  the script `consensus/jump_in_partial_partition_delays_ttls`.
- **Cost:** The TTL ends late by the duration of the dispute.
