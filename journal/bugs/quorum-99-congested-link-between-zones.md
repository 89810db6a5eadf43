# QUORUM-99: a congested link to the smaller of two zones made no node slow

**Found by** a model tester (`zones/congested_link_of_smaller_zone_is_not_detected`). It is a regression of the fix of [QUORUM-98](quorum-98-distance-between-zones.md).

**Cause.** The floor of the reference latency was the current latency between the zones, so the fault raised its own limit.

**Fix.** If one zone has most of the nodes that are up, each node of another zone remembers its lowest score of round trips to that zone, which caps its floor. The nodes of the larger zone, and those of a cluster
without such a zone, keep the current latency as their floor. A slow link between two equal zones thus still makes no node slow.

The floors of copies, appends and transfers are not capped, because those grow with the size of the payloads.

**Tests.** `congested_link_between_zones_makes_only_a_smaller_zone_slow`, `slow_network_everywhere_makes_no_node_of_a_smaller_zone_slow` and `node_of_a_smaller_zone_is_slow_if_its_fault_precedes_its_start`.

**Cost.** If the distance grows for good to over three times the earlier one, the smaller zone is slow until its nodes restart.

**Limits.** A node that starts while the link of its zone is congested takes that latency for the distance. A lack of bandwidth between the zones counts only if it delays the probes.
The expected failures are `smaller_zone_stays_slow_if_it_restarts_behind_a_congested_link` and `link_that_delays_only_appends_makes_a_smaller_zone_slow`. A distance that outlasted a restart would
remove the remedy for a link that has become slower for good, and a cap on the floor of appends would count large payloads as a fault.
