# ZONE-3: a replica move puts all three copies into one zone

- **Found by:** Two model testers, with `writepath/replica_move_puts_all_copies_in_one_zone.py` and
  `zones/zone_failure_after_move_loses_all_copies.py`.
- **Symptom:** A zone failed during a join or a drain, and up to 40 acknowledged values had no copy elsewhere. `status` had tolerated any zone.
- **Cause:** Only the five voters imply two zones, but learners and outgoing voters take copies too. The nearest three were in one zone.
- **Fix:** `HolderZones` has the one rule, for commits, hedges, collected locations, write-backs and the planner. It is mandatory for a zone
  without a majority of the voters, and otherwise a preference. While copies move, `status` tolerates no zone with three holders, because
  copies from an older build, or from the time of a zone majority, may all be there.
- **Test:** `copies_span_two_zones_while_a_replica_moves_within_a_zone`, `repair_keeps_a_copy_in_a_second_zone` and
  `zone_with_three_holders_is_not_tolerated`. The simulation audits the zones of all copies, and its zones have different delays.
- **Cost:** In a cluster with two zones, a commit now waits for the other zone while that is up. During a move within a zone, `status` does not
  tolerate that zone, even if all copies span two.
