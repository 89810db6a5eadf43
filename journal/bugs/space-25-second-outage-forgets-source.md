# SPACE-25: at 90%, the second outage of a node leaves the cluster unhealthy

**Found by** a model tester, with `zones/second_outage_leaves_copies_unverified.py`.

**Cause.** After the first outage, the move from the substitute back to the node stays open. At the second failure, `ShardAssignment::start_move` redirected that move and forgot its target,
although that node had copies. It was the source of no move, so it did not get its replica back, and no leader verified its copies.

**Fix.** From cluster version 7 (`REDIRECTED_MOVE_SOURCES`), every replaced replica is the source of a move. The earlier moves to it are redirected as before, and one that would end at its own source is dropped.
Several moves of a shard can thus share a target, so the limit on repairs and `replica_moves` count targets.

**Tests.** `second_outage_above_ninety_percent_restores_health_and_replicas`, and `replaced_target_of_a_move_becomes_a_source_from_cluster_version_7` for the effect of an entry at both versions.

**Cost.** A substitute that fails and returns during its move now gets that replica back, like any other node. A node that was forgotten before `upgrade finalize` stays so, with `repair_lacks_space`, until there is space.
