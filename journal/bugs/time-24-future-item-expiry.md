# TIME-24: a disputed time stores an expiry time in the future

**Cause.** A TTL started at the upper bound, and no refresh lowered the result, because no time was known to be safe for that.

**Fix.** The end of the [interval](../design/time-bounds.md) of a new round is never in the past, so a refresh stores it even if that lowers the expiry time. A sweep
does the same for items whose TTL started during a dispute.

**Remainder.** Such an item is late until the first refresh or sweep after the dispute. One that f5579644 has stored needs a refresh.

**Tests.** `tie_stores_future_item_expiry.py`, `test_refresh_lowers_an_expiry_time_in_the_future` and
`test_sweep_lowers_an_expiry_time_from_disputed_clocks`.
