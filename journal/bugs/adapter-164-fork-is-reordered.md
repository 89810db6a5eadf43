# ADAPTER-164: `load` reordered the fork of a compacted session

**Found by** a model tester (`clients/fork_of_compacted_session_is_reordered`). It is a regression of the fix of ADAPTER-150. The SDK then found no title, or an old prompt.

**Cause.** In a fork, the `logicalParentUuid` of a compaction boundary is one of its own descendants. `sort_after_parents` took that for a cycle, and put all those messages at the end.

**Fix.** A logical parent that descends from the entry does not count.

**Test.** `test_logical_parent_behind_its_compaction_boundary_moves_no_entry`.

**Cost.** `load` walks the ancestors of each compaction boundary.
