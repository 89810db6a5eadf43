# A second warm copy

## Problem

A warm payload has one local copy, on the leader of its shard. While that node restarts, the new leader reads
from the archive. In a rolling restart of five nodes, month-old p99 rose from 14-29 ms to 152-169 ms.

## Options

| Option | Why not, or why |
|---|---|
| Rebuild the copies sooner | A restart ends long before its node's warm bytes can be downloaded again |
| Move the copies away before a planned restart | It copies all warm bytes twice for each rolling restart, and does nothing for a crash |
| Three warm copies | They cost $0.263 a GB-month, more than three fresh copies, so the cost model would never upload |
| **A setting for two copies, off by default** | It costs 78% more for warm bytes, and 37% for a year of evenly aged memory |

Only the last was built. It is off because 37% is far beyond the cost gate of 15%, and because the target cluster does not
need it for its p99: one node of 300 holds 0.3% of the warm bytes. The share is 1/N, so the p99 is affected below 100 nodes.
That limit is arithmetic; only five nodes were measured.

## Result

`tiermem-bench interference --case rolling-restart --server-cpus 5` on three 8-vCPU VMs, each of which ran both cases.
The runs with one copy used the build from before this change, which also differs in other code. No client had an error.

| Month-old p99, ms | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| One copy: before; in the restart | 14; 159 | 29; 169 | 14; 152 |
| Two copies: before; in the restart | 15; 21 | 35; 48 | 13; 25 |

The second VM was slow throughout. On the first, the quiet period after the restart with two copies had a p99 of 79 ms,
together with slow recalls. I did not find the cause.

## Details

- **Zones.** The upload keeps the leader's copy and the best copy in another zone. If all three fresh copies share a zone, it
  writes one more. Without labels, or without space in another zone, two copies share a zone.
- **A change of the count.** The upload cursor of a group says that all earlier payloads are settled. The history now also stores
  the count for which that holds, and a different count restarts the cursor. A new copy is read from the existing one.
- **Repair** copies a lost warm copy from the other one, so it works while the archive is down.
- **The byte counts** do not know the number of copies. Space relief and `explain` multiply by the setting, so they are wrong
  while a change is in progress.
