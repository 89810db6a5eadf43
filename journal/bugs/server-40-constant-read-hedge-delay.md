# SERVER-40: the hedge delay of reads never followed their latency

Found by reading. A late read went to a second holder after 42 ms, whatever the usual latency, and at most ten times a second.

**Cause.** Only writes recorded their latency, so the percentile of reads kept its initial value, and no read added to the budget.

**Fix.** A foreground fetch from holders records its latency. Local and remote reads have separate percentiles, because they differ by a round trip.

**Test.** `hedge_delay_of_reads_follows_their_latency`.

**Cost.** Up to 5% of the reads are repeated on another holder.
