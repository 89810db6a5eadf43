# QUORUM-98: the distance between zones makes healthy nodes slow

**Found by** a model tester (`zones/zone_outage_marks_healthy_nodes_slow`). It is a regression of the fix of QUORUM-90.

**Cause.** A score is the latency to most peers. With two zones, it was that within a zone for some nodes and that between zones for others, and the detector compared the two.

**Fix.** Each node also reports its scores over the peers in other zones. The lowest such score among its references is a floor for the reference latency of a node, unless the node is as slow within its own zone.
The floor can only prevent a detection, and a cluster without zones has none.

Scoring only the peers in other zones was rejected: a node of a large zone has fewer than two of them, so the scores would still differ in kind.

**Test.** `distance_between_zones_makes_no_node_slow`, for two similar zones of up to 12 nodes and for the layouts of the report. `slow_nodes_are_detected_and_recover_despite_the_distance_between_zones` checks the other direction.

**A small zone.** In a zone with at most a third of the nodes, such as 5 of 15, a node can be the only peer in another zone of each of its peers, so none of them reports a score across zones. Such a node now also
probes its two neighbors in its own zone, which report one. `distance_to_a_small_zone_makes_no_node_slow` was the expected failure, and now covers zones of 2 to 10 nodes beside one of up to 20.

**Cost.** A node must exceed three times the latency between zones, unless its own zone shows that it is the cause. [QUORUM-99](quorum-99-congested-link-between-zones.md) has the rule for a link that becomes slow.

**Limits.** A distant zone still counts as slow if it has one node beside one other zone, or if two other zones are near each other. Its nodes then exceed the limit of G14, and nothing tells that from a fault.
The expected failures are `distance_to_a_zone_of_one_node_makes_no_node_slow` and `distance_to_two_adjacent_zones_makes_no_node_slow`. The first has the measurements of a single node
whose fault precedes its start, which must count as slow. A fix needs a configured distance for each pair of zones.
