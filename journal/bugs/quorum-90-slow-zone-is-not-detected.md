# QUORUM-90: a slow zone is not detected

**Found** by a model tester (`slow_zone_is_not_detected`).

**Cause.** The ring of probe peers ignored zones, and its stride was rounded down. Two, or all four, peers of a node were in its own zone.

**Fix.** The ring is ordered by zone, and the stride is rounded up. With three similar zones, at most one peer is in the same zone.

**Test.** `all_nodes_of_a_slow_zone_are_detected`, which fails without the fix, and `at_most_one_probe_peer_is_in_the_same_of_three_zones`.

**Cost.** Most probes cross zones. During an upgrade, the old and the new nodes select different peers.
