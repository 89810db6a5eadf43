# PLACEMENT-11: due payloads stay on NVMe after their obstacle has ended

Open. A model tester found three cases, which `tiers/due_parts_stay_on_nvme.py --case CASE` shows.

| Case | Cause | Untested design |
|---|---|---|
| `pin`, `durable` | `plan_due_time` drops or postpones the due time under `Rule::Local` and `Rule::Unchanged`. A later change of the rules stops at the first younger commit. | Keep such a payload in the due-time index with `AgingTime::NEVER`, and revisit the index when the rules change. It needs cluster version 5. |
| `prefetch` | `min_access_time` applies the `load_time` of a group to later payloads too. | Store the group version with `load_time`. |
