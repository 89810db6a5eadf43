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
counter now restarts with each leadership. The budget was then kept in the memory of each node, so
an election could exceed it: the run with 31 had four.

## The DRAM budget and holds across elections

| Option | Why not, or why |
|---|---|
| Hand the history to the next leader | A crashed leader hands over nothing |
| A token bucket in the group row | One integer, but a bound of 11 in any day leaves a sustained rate of about 6 |
| **The times of the entries in the group row** | One byte each, in ticks of 15 minutes, and exact |

A promotion to DRAM is now a Raft entry, shared by up to 128 groups. No read waits for it, because the
payloads are loaded first and are served by ID. Exits need no entry: 11 entries allow at most 24 moves,
with those of a new group. In the simulation, a group that is read after each of 14 restarts of its
leader enters DRAM 11 times, and 14 times without the budget. I did not measure the cost of these
entries in `turn` or `wave`; the budget bounds it to 11 row updates a day for each group.

A move to DRAM sets a flag beside the hold, which puts the group into the index that a new leader
already scans for pins. That also removed a mutex from every read and commit.

While reading this code I found that a `Schedule` from a snapshot before a promotion could replace the
history after it, and so erase the residency. A schedule now names the move count that it observed.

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
it takes younger groups last, because the alternative is to refuse commits.

Promotions could cause that themselves. They ran up to 95%, and a burst was admitted on one reading of
the utilization. Admission now adds the bytes of the group and of the running promotions. The test
scans 140 cold groups five times, all at once, and a writer fills the tier after each of the last four.

| Promotions end at | Relief overrides budgets down to | Seeds with a third move |
|---|---|---|
| 85% | 85% | 6 of 6 |
| **80%** | **90%** | 0 of 8 |

I had expected equal levels to suffice, but both are estimates that include garbage. The price is that a
touched group stays in the archive while the tier is over 80%. A third move remains possible if the
groups that returned grow by their own commits; the group then cannot return until its day has ended.

## A backfill did displace groups

The backfill test had passed with four seeds. With 24, it demoted 3 to 16 of the 56 month-old groups in
six. My first guess was the estimate of live bytes, which mixed the used bytes of the leader with the
free bytes of its peers. Correcting it alone changed nothing: six of 24 again. The cause was the check
for progress. Relief counts garbage as free while the used bytes fall now and then, but a backfill
refills the space between two samples. It now looks for a segment ID that has gone: 0 of 24.

## Relief while the archive is unreachable

| Option | Why not, or why |
|---|---|
| Drop warm copies unchecked | A pack may be damaged, and then this deletes the last good copy. Even if not, the group is unreadable until the outage ends |
| Drop those that the scrub has checked lately | The second objection remains: it trades reads of acknowledged data for new writes |
| **Keep them, and refuse commits when NVMe is full** | The refusal is explicit, loses nothing, and ends with the outage |

Fresh payloads cannot be uploaded either, so each dropped byte would admit only a third of a byte. An
archive that is full but readable is different, and relief still demotes warm groups to it. One
scenario tests both.

An existing test promoted a group with a period of six minutes under permanent pressure, which
admission now refuses, since the period exceeds the window. That case now has a period of four minutes.

## Before aging within a group

Three default runs of commit 7e6097b with each setting, on an 8-vCPU AMD EPYC VM that ran one of both at once:

| Figure | `--damping on` | `--damping off` |
|---|---|---|
| `max_archive_moves_per_day` | 2, 2, 2 | 228, 228, 230 |
| `max_dram_moves_per_day` | 23, 23, 23 | 685, 692, 698 |
| `upload_ratio` | 1.07 to 1.08 | 1.11 to 1.15 |
| `archive_gets` | 2,107 to 2,133 | 87,031 to 94,658 |
| Heated; cooled | 5 of 5; 5 of 5 | 5 of 5; 5 of 5 |
