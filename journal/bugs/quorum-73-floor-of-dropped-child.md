# QUORUM-73: the floor of a dropped child applies to a new shard with its ID

**Found** as a lead. A late node kept the floor of a child that an accepted loss had dropped, and a `declare-lost` through that node spread it.

**Fix.** A node that adopts a map with a higher `resume_term` removes the floors of the shards that this map neither has nor requests with the same start key.

**Test.** Without the fix, `floor_of_a_dropped_child_does_not_stop_a_new_shard_with_its_id` found the floor in the map. The new shard still accepted a commit in that run,
so no loss or outage was observed. By reading, a shard whose log is below such a floor has no quorum.
