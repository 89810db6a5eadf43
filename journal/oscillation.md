# Oscillation, scans and capacity pressure

## The problem

With `recall_window` cut to five minutes, a group that is read every seven moves to the archive and
back on every read. `tiermem-bench oscillation --damping off` reproduces that: 319 archive moves and
671 DRAM moves for one group in a run of one day.

All runs used a development build on a shared 32-core machine. The counts do depend on its load,
which I had not expected: a cycle takes a GET and several Raft entries, and a day lasts 144 s.
Without damping, the maximum was 319 in that run, 189 and 201 at a load average near 200, and 127
at one near 350.

## What each mechanism gains by itself

Three days, one seed for each single mechanism. Runs are comparable only within a batch.

| Batch | Enabled | Archive moves: most a day; all | DRAM moves: most a day; all | Hot reads in DRAM |
|---|---|---|---|---|
| Load 350 | Nothing | 127; 3,274 | 462; 8,229 | 36% |
| | NVMe residency | 2; 776 | 416; 10,275 | 40% |
| | NVMe admission | 147; 3,514 | 418; 8,273 | 37% |
| | DRAM probation | 121; 3,261 | 339; 7,076 | 32% |
| | All, three seeds | 2, 2, 2; 673-692 | 21, 22, 63; 2,099-2,571 | 64-67% |
| Load 200 | Nothing, two seeds | 189, 201; 8,965-9,079 | 500, 528; 22,229-22,378 | 76-77% |
| | DRAM residency | 193; 9,237 | 125; 4,125 | 97% |
| | DRAM move budget | 207; 9,241 | 31; 3,529 | 30% |
| | All, three seeds | 2, 2, 2; 718-720 | 23, 24, 24; 4,987-5,093 | 97-98% |
| Load 100 | Nothing | 334; 14,155 | 682; 33,215 | 99.6% |
| | All | 2; 724 | 24; 7,179 | 99.9% |

In every run, all five heating and all five cooling groups moved, and no commit was refused. Uploads
were 1.03 to 1.13 times the written bytes, also without damping, because a promotion keeps the archive
copy. That ratio is over all groups; the benchmark cannot see how often one byte was uploaded.

- **NVMe residency** alone gives the archive bound.
- **DRAM residency** removes four fifths of the DRAM moves, but cannot bound evictions for capacity.
- **The DRAM move budget** bounds them. Alone it is harmful: hot groups spend it, and then count as
  served from NVMe. It limits changes of the serving tier, and payloads that are read are still cached.
- **Admission and probation** gain nothing clear here, because a window of five minutes leaves a scan
  little to displace. Their tests are below.
- **Separate thresholds** have no switch. A touch resets the idle time to zero, which is below any
  promotion threshold, so they cannot stop this oscillation.

The DRAM counts of the first batch are too high where a leader changed. A leader that returned
reported its old total, and the benchmark counted it again; that is the likely cause of the 63. The
counter now restarts with each leadership. The budget itself is kept in the memory of each node, so
an election can still exceed it: the run with 31 had four. Replicating it would make a promotion to
DRAM a Raft entry.

## Scans

Promotions stopped at 80% utilization, where relief starts. A scan therefore filled the tier, relief
demoted the coldest groups, and the scan continued. The scanned groups had a residency, so the
victims were other users' groups.

| Option | Why not, or why |
|---|---|
| No promotion above 70% | Relief ends at 70%, so a full cluster would never promote |
| A table of recent touches on the leader | It needs a bound, and a new leader loses it |
| **Above 70%, a second touch** | The first is stored in the placement history, which already has a field for it |

In the simulation, 56 month-old groups fill half of NVMe, and 112 cold groups are imported at full
speed and then scanned. With four seeds, the scan demoted **all 56** without admission, and **none** with
it. Without admission, a group that was then touched again stayed in the archive for the 30 s of the
test; with it, the group returned in 1 s. Two scans within `recall_window` look like real use, so
exports should still read with `no_touch`.

The backfill demoted none in either case. Relief now counts garbage as free while the node keeps
deleting segments. I made that change from reading the code, and did not measure it alone.

DRAM was plain LRU. In a unit test, a scan of 190 groups evicts all 10 reused groups without probation,
and none with it. The move history was a queue of moves, which a scan also flushed, and with it
every budget. It now drops the groups with the fewest moves first.

## Capacity pressure against aging

Residencies reach 16 days, and relief respected them up to 95% and ignored them above. So idle groups
could block promotions for days, and then groups could exceed their budget while others had some left.
Relief now may demote a group one day after its return, which keeps the bound of two moves. Above 95%
it takes younger groups last, and only down to 85%. That is the one case in which a group can move
more than twice a day, because the alternative is to refuse commits.

An existing test promoted a group with a period of six minutes under permanent pressure, which
admission now refuses, since the period exceeds the window. That case now has a period of four minutes.
