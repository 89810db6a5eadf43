# SPACE-1: erasure or compaction fills the tier for good

**Found by** a model tester. From 70%, an erasure pass took all nodes to 100%, and commits failed even after a restart.

**Cause.** Erasure requested 64 segments at once, and compaction 16. A leader copies group by group, so no segment is empty before
nearly all copies are written. The copies took the free space and the whole reserve first.

**Fix.** Both ask the segment store first. From half full, it admits only as many segments as have live bytes that fit into three
quarters of the reserve, which commits cannot take. One segment is always admitted.

**Cost.** On such a tier, an erasure pass rewrites 3 full segments at a time up to 4 GiB of capacity, and 15 at 20 GiB.

**A reserve that is already gone**, from this bug or a lowered `nvme.capacity`, left no space for any compaction. Ten seconds after a refusal without a
deletion, compaction now gets one reserve above the lowest usage since, until that fits the capacity again. Segments can then exceed the capacity by a
sixteenth. The free space of the device still limits them. `commits_resume_after_deletions_on_nodes_above_a_lowered_capacity` was seen to fail without this.

**Tests.** `commits_resume_after_a_fifth_of_a_full_tier_is_deleted`, which fails without the fix, and `erasure_ends_on_a_full_tier`.
