# TIME-24: a disputed time stores an expiry time in the future

**Cause.** A TTL started at the upper bound, and no refresh lowered the result, because no time was known to be safe for that.

**Fix.** The end of the [interval](../design/time-bounds.md) of a new round is never in the past, so a refresh stores it even if that lowers the expiry time. A sweep
does the same for items whose TTL started during a dispute.

**Remainder.** Such an item is late until the first refresh or sweep after the dispute. One that f5579644 has stored needs a refresh.

**Tests.** `tie_stores_future_item_expiry.py`, `test_refresh_lowers_an_expiry_time_in_the_future` and
`test_sweep_lowers_an_expiry_time_from_disputed_clocks`.

## Why the remainder has no fix

Let two nodes read E, and two read L. A put at the true time E and one at the true time L store the same data. Once the clocks agree on a time shortly after L, the first item has expired, and the second is
live. No read can tell them apart, and hiding the second would be the loss of TIME-18. Storing both bounds decides only some reads before L, and not even those if three nodes have answered, of which
the middle one may be right.

Refusals would close it, but cost more than a late expiry. A refused read would last until L, long after the repair of the clocks. A refusal of puts and refreshes during the dispute would stop each default read
of an item with a TTL, while the manual promises that reads and commits continue then. The expected failure is `test_item_that_was_put_under_disputed_clocks_expires_in_time`.

## Corrected write times

Since cluster version 7, an item of the current format has a write time that the cluster [corrects](search-22-disputed-write-times.md). An expiry at that time plus the TTL
[was tried](../attempts/time-24-future-item-expiry.md), and hides a live item.

## Object TTLs

A new item has an [object TTL](../design/object-ttls.md) and no expiry time, so no client stores a disputed time. The cluster starts the TTL when its clocks agree. A refresh is a commit of `ttls`, conditional on the version of the item.
Migrated items, and puts before cluster version 8, keep the old form and its remainder. The tests are in `test_langgraph_object_ttls.py`.

The first version left the expiry to the cluster alone. `delayed_search_restores_expired_item.py` then failed: after an outage, a search returned and refreshed an item before its deletion.
Reads therefore omit an item whose `expiry_time` has passed. An unstamped TTL has only an estimate from one clock, so that needs a second read with the same time.
That script now waits for the start of the TTL, because an outage before the stamp delays it.
