# QUORUM-98: the distance between zones makes healthy nodes slow

**Found by** a model tester (`zones/zone_outage_marks_healthy_nodes_slow`). It is a regression of the fix of QUORUM-90.

**Cause.** A score is the latency to most peers. With two zones, it was that within a zone for some nodes and that between zones for others, and the detector compared the two.

**Fix.** Each node also reports its scores over the peers in other zones. The lowest such score among its references is a floor for the reference latency of a node, unless the node is as slow within its own zone.
The floor can only prevent a detection, and a cluster without zones has none.

Scoring only the peers in other zones was rejected: a node of a large zone has fewer than two of them, so the scores would still differ in kind.

**Test.** `distance_between_zones_makes_no_node_slow`, for two similar zones of up to 12 nodes and for the layouts of the report. `slow_nodes_are_detected_and_recover_despite_the_distance_between_zones` checks the other direction.

**Cost.** A node must exceed three times the latency between zones, unless its own zone shows that it is the cause. With two zones, a slow link between them makes no node slow.

**Open.** In a distant zone with at most a third of the nodes, such as 5 of 15, a node can be the only peer in another zone of each of its peers. Its distance then looks like a fault of its own link, and it counts
as slow. Telling the two apart needs a further probe within its zone. `distance_to_a_small_zone_makes_no_node_slow` is an expected failure.
