# TIME-19: a worker on a machine whose clocks have jumped misses live items

**Found by** a model tester. With one node down and two machines an hour ahead, reads from one of them omitted an item with a TTL
of 10 minutes.

**Cause.** That of [TIME-18](time-18-refresh-lowers-expiry.md).

**Fix.** During a tie, an item has expired only by the earliest time of the nodes, and is live only by the latest. A read of an item
between the two raises `UnavailableError`.

**Cost.** Workers with a correct clock get that error too, because no worker can tell which half is correct. The time is not cached
during a tie, so each store call fetches it.

**Tests.** `test_disputed_time_omits_no_live_item` and `disputed_time_has_the_bounds_of_the_nodes_and_is_not_cached` were seen to
fail without the fix.
