# PLACEMENT-8: a split ends holds in DRAM

**Found by** a model tester. After a split, 27 of 200 held groups were on NVMe.

**Cause.** The leader of the parent evicted the groups that it no longer owned. The leader of the child, on the same node, had already loaded them,
and took that for an eviction for capacity.

**Fix.** The parent leaves a group alone that a later shard on its node has loaded. A move to DRAM that a split overtakes now fails with
`NOT_LEADER`, so that the client repeats it on the child; that case has no test.

**Cost.** None.

**Test.** `splits_end_no_hold_in_dram`, seen to fail without the fix.
