# TIME-25: a worker that jumps together with its leader starts a TTL in the future

**Cause.** The leader extrapolated a round of up to 15 s, and the clock of the worker agreed with it.

**Fix.** The TTL of an item starts at the end of the [interval](../design/time-bounds.md) of a round that follows the call.

**Cost.** One round trip between nodes for each put or refresh with a TTL.

**Test.** `jumped_leader_delays_ttl_of_local_worker.py`.
