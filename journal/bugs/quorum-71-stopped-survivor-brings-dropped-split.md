# QUORUM-71: a stopped survivor brings a dropped split into its parent

**Found** as a lead, and reproduced in the simulation. A voter of a data shard was `down` in the map of the survivors, so `declare-lost` did not wait for it. It had applied a split
that the control group then dropped. The parent resumed from its log and gave up the upper keys, and each replica of the child was removed as dropped. No shard owned those keys.

**Fix.** If the control group has an accepted loss, each survivor of a resuming data shard must answer or be named. A survivor of the same loss of the control group is exempt,
because that group resumes only with its map.

**Tests.** `survivor_that_is_down_brings_no_dropped_split_into_its_parent` could not read its group without the fix. `control_survivor_that_is_down_brings_its_split_into_the_map`
covers the exemption.

**Not covered.** A split that a survivor has only as an unapplied entry; QUORUM-74 fixes that, and ends the exemption.
