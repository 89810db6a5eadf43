# CLIENT-23: a call waits at an isolated forwarder

**Found by** a model tester on 373b655b; f5579644 has it too. Two of eight nodes were paused and resumed, and two others were then cut off.
One read took 10.0 s, against under 1 s for all others.

**Cause**, by reading. The client takes the leader for unreachable, and `select_route` picks the first peer as the forwarder, for every call.
`check_route` abandons a forwarded attempt only if its connection breaks.

**Fix.** The client prefers a forwarder whose latest routing names a leader of the shard. A stalled forwarded attempt now probes the replicas like a direct one, and is abandoned
if its node names no leader while another reachable node does. A timeout for each forwarded attempt was rejected: it would resend slow calls, such as cold reads and moves.
A forwarder that reaches the peer port of the leader, but not its gRPC port, is still not detected.

**Tests.** `forwarded_call_leaves_an_isolated_node`, `slow_call_at_a_healthy_forwarder_is_sent_once` and `history/call_waits_at_isolated_forwarder.py`.
