# PLACEMENT-12: one of several unequal nodes stays emptier than the others

**Cause.** A holder was avoided only from 5 points above the utilization of all holders together, so nothing limited how far another stayed below it.

**Partial fix.** A holder above that utilization is avoided once it is 5 points above the emptiest one. With 12 seeds of the workload in `unequal_nodes.rs`:

| Difference in points | Before | After |
|---|---|---|
| Between nodes of one capacity | Up to 14 | Up to 6 |
| Between any nodes, of `nvme.capacity` | Over 10 with 9 seeds | 11 with 4 seeds, otherwise up to 10 |

`warm_files_fill_nodes_in_proportion_to_their_capacity` now bounds the first by 8 points; that bound was not run without the fix.

**Cost.** Among unequal nodes, a leader above its share stops keeping new warm copies sooner, so more reads take one further hop. Equal nodes are not affected.

**Open.** `utilizations_of_unequal_nodes_differ_by_at_most_ten_points` still fails, now because the nodes of 32 MiB stay emptier than those of 128 MiB. About three points
are their larger reserve, which is an eighth of the capacity instead of a sixteenth. Copies that await their upload or a compaction probably explain the rest. A tolerance of 3 points
failed with 3 seeds, and one of 8 with 6.

## A second attempt

| Change | Seeds | Seeds over 10 points | Largest spread |
|---|---|---|---|
| The reserve counts as free space | 12 | 1 | 11 |
| The same, with a tolerance of 3 points | 12 | 1 | 11 |
| The same, without a tolerance | 24 | 1 | 12 |
| No tolerance alone | 24 | 7 | 16 |
| None, but four times the capacities and the files | 12 | 0 | 6 |

The tolerance is thus not the cause. The deficit is a few MiB, which matters on a tier of 32 MiB, and no longer on one of 128 MiB. No change was kept.
A fix would probably compare holders without their garbage and the copies that await an upload, which their heartbeats do not report.

## A third attempt

While any holder was above its share, new copies went to the holders in the order of their utilization. The fifth seed still had a spread of 11 points, so the change was dropped.
