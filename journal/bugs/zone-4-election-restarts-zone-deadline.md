# ZONE-4: a control election restarts the wait for a zone

**Found** by a model tester (`control_election_restarts_zone_deadline`).

**Cause.** Only the memory of one control leader had the duration of the outage.

**Fix.** From cluster version 7, the map has the cluster time of the last heartbeat of each awaited node that is down.

**Test.** `control_election_does_not_extend_the_wait_for_a_zone`.

**Cost.** One more change of the map for each outage. The time in which the whole cluster is stopped counts too.
