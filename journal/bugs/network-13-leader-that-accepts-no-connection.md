# NETWORK-13: a leader that accepts no connection keeps its shards for 4 s

**Found** by a model tester, in c68126c0; no release has it. A firewall dropped the packets to the client port and the peer port of a leader. Calls for its shards
took 3.7 to 4.2 s on 5, 15 and 25 nodes, against 0.7 to 1.2 s with acfe92bb. The runbook promises a second or two. No call failed.

**Cause.** The followers answered heartbeats over the connections that the leader had opened, so it kept its quorum. They stopped only after their own connection
had timed out (1.5 s), and then an attempt to connect (1.5 s).

**Fix.** A heartbeat response of a replica uses the connection of its sender again. Only the responses to appends, which do not count in `check_leader_quorum`, and those of the connection task to read rounds
use the connection of the request. A leader that no client reaches gets no reads, so it resigns after 1 s.

**Test.** `zones/leader_that_accepts_no_connection_keeps_shards.py`: 0.8 to 1.2 s in five runs with the fix, and 3.8 to 4.0 s without it.

**Cost.** No further message, but up to two TCP acknowledgements for each such heartbeat. Twenty nodes ran with the client of acfe92bb, whose reads need a round. Both clusters ran at once on a loaded machine, and only
the one without the fix was a release build. Each figure is one run of 6 s.

| Packets for a turn | 17 turns/s a node | 50 turns/s a node |
|---|---|---|
| Without the fix | 49; 47 | 21 |
| With it | 58; 55 | 24 |

**Not built.** The replica's response to the first read round of a tick could use the connection of the request too. A leader with a background read in each second would then keep its role for 4 s.
