# QUORUM-74: a split that survives only as an unapplied entry loses the keys of its child

**Found** as a lead, and reproduced in the simulation. The control group lost its quorum with the request of a split, and a surviving data voter had the
`Split` entry without its commit. After `declare-lost --accept-data-loss`, the parent committed that entry, and each node removed the child as dropped.
The cluster had no health condition, and an archived group was gone.

**Rule.** The control group resumes only with every split that a surviving log may still commit.

- Each report lists the unapplied splits of its node. While the control group has not resumed, the command adds their children to the map, and plans their floors.
- Until then, every member of a data shard must answer or be named. That ends the exemption of QUORUM-71, because the map of a control survivor may lack a split
  that its data log has. This part rests on reading; no run has shown that loss.
- A parent without a loss of its own also repeats a split of the map, because a new leader may have overwritten the entry.

| Rejected option | Reason |
|---|---|
| Skip or truncate the entry | The lost voters may have committed it, and replicas would decide differently. |
| Add a split request in place of the shard | Declarations and the released `Resume` command merge only shards. |
| Register the child afterwards | Its ID may have been reused, and it has no floor. |

**Tests.** `membership/unapplied_splits.rs`. A first form of `map_has_the_split_that_a_resumed_parent_commits`, on six nodes, failed without the fix as above.
The final three tests were not run without it.

**Cost.** A stopped member must be started or named before the command. A split that nobody had committed may happen.

**Not covered.** A node of f5579644 reports no unapplied splits, and as a coordinator it ignores them. A silent node that has become a member only in entries that no
answering voter has applied is not asked for.
