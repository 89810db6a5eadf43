# QUORUM-19: `shard repair` asks the desired replicas

A model tester found it. After three drains, the repair counted two halted replicas of five, although all had halted.

**Cause.** It asked the replicas of the map, which a halted shard cannot follow.

**Fix.** It asks all nodes, and counts against the voters as of the failed entry.

**Test.** `shard_that_halts_with_three_running_voters_is_repaired_after_the_map_has_moved_it`.

**Cost.** One call to each node.
