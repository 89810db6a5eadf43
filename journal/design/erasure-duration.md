# The duration of an erasure

## Problem

Five nodes with 22 to 24 shards ran a rolling restart under faults, with a deadline of 90 s and a backup every 7 s. They did not become healthy
within 150 s of the last fault. A build that logs each step showed these times, on a saturated machine:

| Step of a shard | Median | Longest |
|---|---|---|
| Waits for the backups with deleted data | 8 s | 27 s |
| Reads the inventory and the directories | 7 s | 26 s |
| Waits for the next rewritten pack | 1.5 s | 76 s |
| Waits for the backups that pin the old packs | 6 s | 13 s |
| One of 101 complete passes | 28 s | 143 s |

A deletion waits for the running pass and for its own, so two passes must fit into the deadline.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Each error and each new leader restarted the pass with later bounds, which demanded another full backup. | One shard began its pass four times in 40 s. | The bounds are recorded, and a pass resumes. |
| Each `ReadInventory` sent a HEAD for every pack that its shard had removed in 17 hours, and each absence cost three more GETs. Every relative repeated that. | One node had sent 9,443 HEADs and 37,920 claim requests for 904 deletions. In the simulation, `erase` did not end in 120 s. | A task outlasts the call. It lists if that takes fewer round trips, and concurrent callers share it. Relatives are asked concurrently. |
| The request to rewrite a busy group was dropped, and repeated after 4, 8, 16, 32 and 64 s. | "1 must be rewritten" for 30 s and 76 s | The group stays queued, and no pause exceeds 4 s or 1/64 of the deadline. |
| The own backups, those of relatives and the packs were handled in sequence. | The table above | They overlap. |
| The control leader held its lock during one GET for each authorization of deletions. | Reading | It releases the lock first. |
| A forced expiry that waited for the backup of a child was checked every 10 s. | Reading | Every 0.5 s |
| A backlog of uploads deferred all compaction without a limit. | Reading; it has no test. | At most 1/8 of the deadline |

## Rejected

| Option | Why |
|---|---|
| A cursor over the HEAD requests | It ends the timeouts, but the work still grows with the removals. A listing needs no cursor. |
| No check of removed packs in a pass | `erase` would succeed although a replayed PUT has restored a pack. |
| Rewrite packs before the new backup is written | In a nearly full archive, the new packs could take the space of the backup that unpins the old ones. |

## Wrong guesses

- "Rewrites its Raft log" seemed to take 8 s. It is the last step, so its time included the pause until the next pass.
- The first overlap scanned all packs again afterwards. That found later packs of ancestors with lower counters, and waited for another backup.
  The second scan now takes only the packs of swept backups.

## Results

Builds took up to nine minutes, so the changes were measured in three sets and not one by one.

| Build | Longest wait for `healthy` under faults | `erase` with 90 idle shards, simulated | First overdue report of the simulated load |
|---|---|---|---|
| Before | Over 150 s in two runs | 43 s | 92 s |
| Resumed passes, listings, queued groups and short pauses | 134 s; 118 s in a second run that was stopped | 44 s | 92 s |
| Also packs beside backups | Not run | 62 s | 124 s |
| Also concurrent and shared checks, the narrow second scan and the released lock | 35 s in one run | 6 s | None |

The last run still reported a late pass of a node once, after its disk faults. `chaos --seed 41` was not repeated.

## What is not bounded

- A node that restarts repeats its pass, and a pass of a shard waits for the backups of each relative that has just split.
- A leader of f5579644 can stall on a busy group; see [the upgrade](../attempts/erase-35-segments-wait-for-uploads.md#the-upgrade-from-f5579644).
