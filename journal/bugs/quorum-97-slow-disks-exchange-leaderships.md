# QUORUM-97: leaders with very slow disks pass their role back and forth

**Found** by a model tester (`slow_disks_of_a_zone_exchange_leaderships`).

**Cause.** A leader hands over after a write of 2 s, but counted as a suitable preferred leader unless it was slow. An idle node has too few samples for that.

**Fix.** After two separate log writes of over 1 s, a node reports that it cannot lead, until 15 s have passed without one. A single stall has no such effect.

**Test.** `leader_with_slow_fsyncs_gets_its_role_back_only_after_they_end`.

**Cost.** Such a node gets its leaderships back 15 s later.
