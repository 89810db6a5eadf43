# ERASE-50: during an upgrade, `erase` named a boundary that groups still used

- **Found by:** A model tester of the fix of ERASE-12, with `operations/erase_reports_used_boundary_during_upgrade.py`. It was a regression of that fix; 95fe88a6 does not have it.
- **Symptom:** All replicas of a split namespace ran 95fe88a6. `erase` through an upgraded node claimed that no group begins like the boundary, withheld `erased`, and advised an export.
- **Cause:** `list_retaining_shards` ignored failed calls, and an old node refuses `ListUsedBoundaries`. A node without an answer thus counted as one without such a group.
- **Fix:** A boundary is reported as unused only if a replica of each shard of its namespace has answered. Otherwise it is reported as unchecked.
- **Test:** `boundary_is_unchecked_unless_a_replica_has_answered` fails if a missing answer counts as an empty one. It covers the classification; only the script runs nodes of 95fe88a6.
- **Cost:** Until a replica of those shards is upgraded, `erase` cannot say whether their boundary keeps an erased name.
