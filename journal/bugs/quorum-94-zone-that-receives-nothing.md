# QUORUM-94: a zone that receives nothing stays up

**Found** by a model tester (`zone_that_receives_nothing_stays_up`).

**Cause.** A node took any call as proof that its peer port is open, and the nodes behind one firewall call each other.

**Fix.** The control leader calls each sender back every 5 s, unless it gets its Raft responses, and ignores its heartbeats 15 s after the last answer (`peer_ports.rs`). A down node needs an answer to be up again, also under a new leader.
While at most half of the nodes answer, the leader may be the cause, so it trusts the heartbeats of all that are not down.

**Test.** `zone_that_accepts_no_connection_from_other_zones_stays_down`.

**Cost.** At most one call for each node in 5 s. A node that only the control leader cannot call is replaced too.
