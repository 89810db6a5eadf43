# QUORUM-87: a leader with a blocked client port keeps its shards

**Found** by a model tester (`leader_with_blocked_client_port_stops_shards`). A firewall dropped the connections to the client port of one node. A fifth of the groups stayed unavailable.

**Cause.** Clients and forwarding nodes reach a leader through its client port, while elections and heartbeats use only the peer port. Nothing watched the first.

**Fix** (`tiermem-member/src/client_port.rs`). Each node opens a TCP connection to the client port of one of its four probe peers twice a second, or every 2 s while it is idle. It reports a failure
to that peer with the call `ReportClientPort`, and repeats the check in each round until it succeeds. A node that two peers have each failed to reach twice in a row logs `client_port_unreachable`,
transfers its leaderships, campaigns last, and tells its peers that it cannot lead. It uses `has_caught_up` for that, which older builds obey too. They refuse the new call, without any effect.

If no voter is reachable, the leader keeps its role. A name that does not resolve is no failure, or a DNS outage would mark all nodes.

| Rejected option | Reason |
|---|---|
| Forward over the peer port | Each data call and stream would need a second transport, and each client a timeout before it used another node. |
| Let the node ask its peers for a check | It needs peer calls in a healthy cluster too. |

**Tests.** `leader_with_a_blocked_client_port_passes_its_role_until_the_port_opens`, which fails without the fix, and `port_is_unreachable_until_it_listens`.

**Cost.** Two short connections a second for each node. By the intervals, detection takes about 5 s, and up to 10 s in an idle cluster. A port that accepts connections and then drops their data is not detected.
