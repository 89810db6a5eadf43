# CLIENT-23: a call waits at an isolated forwarder

**Found by** a model tester on 373b655b; f5579644 has it too. Two of eight nodes were paused and resumed, and two others were then cut off.
One read took 10.0 s, against under 1 s for all others.

**Cause**, by reading. The client takes the leader for unreachable, and `select_route` picks the first peer as the forwarder, for every call.
`check_route` abandons a forwarded attempt only if its connection breaks.

**Test.** `history/call_waits_at_isolated_forwarder.py`.
