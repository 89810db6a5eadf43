# TIME-25: a worker that jumps together with its leader starts a TTL in the future

**Found by** a model tester. After a jump of 5 s, an item with a TTL of 1 s was returned 3 s after its put. The fix of TIME-16 exposed
it again; 86a5a7f has it too.

**Cause.** The time comes from the leader, and the clock of the worker agrees. Peer messages reveal only that a node is behind.
From reading, `MAX_ROUND_AGE` bounds the error to 15 s.

**Not implemented.** The leader could wait for samples unless `has_quorum_reached` holds. `GetRouting` also serves probes, which must
not wait, so that needs a new request field. Always setting `verify_time` adds a round of samples to each put or refresh with a TTL.
