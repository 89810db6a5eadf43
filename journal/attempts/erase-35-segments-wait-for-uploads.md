# ERASE-35: the erasure of segments waits for uploads

One cause is fixed. ERASE-35 stays open on saturated cores, and for a node that restarts often (`restarted_follower_resumes_its_pass`).
The causes in [an upgrade from f5579644](#the-upgrade-from-f5579644) ended with cluster version 5, and their script and scenario are deleted.

## Evidence

- In both failed runs, each of the five nodes logged "the archive is overloaded; limiting background uploads", with a first limit of 0.5 to 2.5
  concurrent uploads. The limit can fall to 0.125, with a pause of up to 4 s after each upload. Neither later decreases nor the recovery are logged.
- Both final statuses have a node that waits for the release of segments, and a shard whose packs "must be rewritten or deleted". They count 60 and 381 pending migrations.
- The requests of erasure for segments and for packs shared one queue and one task of the shard leader. That task took no further request until all
  attempts of its round had ended, including their uploads. A segment thus waited for the upload of unrelated groups.
- `slow_pack_rewrite_does_not_delay_the_erasure_of_other_segments` suspends such an upload. Without the fix, a segment has the deleted group 60 s later,
  and `erase` reports the same two steps as the final status of the run with the old release.

## Fix

Packs have their own queue and task, `Task::PackRewrite`. A group that must leave both a segment and a pack now takes two attempts instead of one.

## Waits for the archive that remain (from reading; no test of their duration)

- `wait_for_collection` waits for every open attempt of every replica, including uploads of unrelated groups.
- A compaction does not preempt a demotion or a pack rewrite of its own group. One such group keeps the whole segment.
- A backlog of uploads defers compaction for up to 1/8 of the deadline.
- A pass has the trimmed payloads rewritten one shard after another, and cold ones are read from the archive.

## Conjecture

- The logs have no durations of steps, so the share of the fixed wait in the failed runs is unknown. Two of the five late nodes of the second run were at earlier steps.
- Saturated CPUs may trigger the upload limit on a healthy archive: a read counts as slow at 1.5 times the fastest one plus 100 ms and its transfer time.
- The deadline counts from the start of the last complete pass, so two passes of over 45 s miss it even if no step is stuck.

## Durations of the steps

These come from the debug log of `tiermem_holder::erasure` in an optimized build. The saturated run is the history check with seed 7101, on 18 cores with a load
average of about 100. It stayed unhealthy for 150 s. The runs differ in their workloads too.

| Step; mean and maximum in seconds | Upgrade, idle | History, saturated |
|---|---|---|
| Node: the shards empty and release its segments | 7.9; 27 | 11.6; 38 |
| Node: running migrations end | 1.7; 3 | 5.2; 26 |
| Node: truncation of the log | 3.7; 12 | 4.0; 13 |
| Node: rewrite of the index | 1.1; 1 | 1.9; 7 |
| Shard: running migrations end | 1.2; 17 | 2.0; 47 |
| Shard: packs are rewritten | 2.5; 17 | 3.7; 71 |
| Shard: backups with rewritten packs expire | 5.7; 11 | 2.5; 61 |
| Shard: packs are deleted | 3.6; 15 | 3.0; 34 |

A step of a shard includes any time in which another node led it. No single step is stuck: the late nodes were each at another one, and after the load had ended,
`erase` took 6 s in the development build. A pass is a chain of waits for background work, which the scheduler slows on a busy node, and two passes of 45 s miss the deadline.

## Urgency

On a saturated machine, the congestion limit held background work at 16 MiB/s, and the upload limit fell to 0.5. Erasure waited behind both.
A node is now *urgent* while its own pass, or that of one of its shards, has used half of the deadline. It then keeps `scheduler.rate` and
eight upload permits, and a backlog of uploads defers no compaction.

One history check of each kind ran at the same time, with seed 91001, a development build and a load average of about 160 on 18 cores. Their faults differed, because they depend on timing.

| Seconds | Without urgency | With urgency |
|---|---|---|
| Oldest deletion at the end of a pass of a shard | 106 | 77 |
| The same for a node | 126 | 102 |
| Sum of the segment compactions and pack rewrites that took over 3 s | 108 | 10 |

The cost in foreground latency was not measured. With the default deadline, a node becomes urgent four hours into a pass.

`check_upgrade.py --seed 1` passed once before this change, with waits for health of up to 54 s. With the change, a development build and a higher load, it failed during the
rollback. All three late passes at the end were on the two nodes that still ran f5579644.
An optimized build with all fixes of [ERASE-36](../bugs/erase-36-archive-pass-after-splits.md) passed once, at a load average of over 200. Erasure was still late twice
while the releases were mixed, with waits of 48 s and 54 s. No wait after that exceeded 19 s.

## What remains

- A node that restarts repeats its pass, so frequent restarts still make it miss 90 s.
- A node does not learn that the pass of another node waits for its compactions.

## The upgrade from f5579644

`check_upgrade.py --seed 92004` ran with its deadline of 90 s, on 18 cores that builds kept at a load average of up to 500. The faults differ between the runs, because they depend on timing.
"New" is c8bf7d13, in two of the runs with more debug logging. Each row is one run.

| Old build | New build | Result | Leaders of the late shards at the failure |
|---|---|---|---|
| f5579644 | f5579644 | Failed in the rollback | Old, five shards |
| f5579644 | New | Failed after the first node was rolled back | One old and one new |
| f5579644 | New | Failed after the first node was upgraded again | Old, two shards |
| f5579644 | New | Failed after the rollback, when all five nodes ran f5579644 | Old, one shard |
| New | New, so version 6 throughout | Passed; 37,067 calls, and no wait for health above 30 s | |

With the fix of [ERASE-37](../bugs/erase-37-moves-starve-a-pack-rewrite.md), 0f2a7086 ran once from f5579644 and once as both builds, at a load average of about 50 to 250. Both passed, with waits
of up to 29 s and 15 s. That fix does not change an old leader, so the lower load or chance is the likely reason, and the failures above stand.

**Cause.** The check appends to one group every 0.3 s, and its time scale of 200,000 uploads each record at once. That group thus nearly always has a running upload, and its shard also has
groups with a TTL. A leader of f5579644 drops the request to rewrite a pack if the group is busy, and repeats it after 4, 8, 16, 32 and 64 s. In each failed run, the shard at the end of
the range that had this group was late under an old leader; in the fourth, the logs name the group. Its count of packs stayed at 16 for two minutes.

`tiers/released_leader_misses_erasure_deadline.py` isolates that without faults. With an old leader, the value is in the archive 100 s after its deletion. With five new nodes at version 5, it is gone.

| Who leads | What the new build can influence |
|---|---|
| An old node leads the shard | Only the work that it asks of other shards and nodes. The rollback ends with five old nodes, so no change can make the check pass reliably. |
| A new node leads the shard, and an old one a relative | The relative drops the requests for its busy groups. They are repeated every 4 s. Single packs took 13 to 19 s; this is the likely cause of the late new leader above. |
| New nodes, version 5 | Each new leader repeats the pass, because its record needs version 6. `new_leader_resumes_the_pass_at_version_5` is the expected failure. |
| New nodes, version 6 | Everything. The oldest deletion at the end of 157 passes had a median age of 55 s. Four passes were late, at 94 to 102 s, so ERASE-35 remains there too. |

In the passing run, the steps of the shards had these shares of their time, including the faults:

| Step | Share |
|---|---|
| The backups with rewritten packs expire | 30% |
| Packs are rewritten, or a resumed pass checks them | 29% |
| Packs are deleted | 16% |
| The backups with deleted data expire | 11% |
| Running migrations end | 10% |
| Directories are read, and rows are collected | 4% |

None of these options was built:

| Option | Why not |
|---|---|
| A new follower runs the pass of an old leader, or repeats its requests | It is a second path to the confirmation of an erasure, which the simulation cannot test without the old code. It does nothing after a rollback. |
| Upgraded nodes take or keep the leadership of late shards | The first upgraded node would lead most shards, for the sake of a deadline that is a thousandth of the default. |
| Repeat a request every 1.4 s in place of every 4 s | A pack that cannot be rewritten would be due in each round, and keep the others waiting. The old relative is late itself in that case. |
| Do not count a late erasure as unhealthy while the builds are mixed | It hides a missed deadline, and an old leader reports it anyway. |

## The upgrade from 95fe88a6

`check_upgrade.py` passed with the seeds 92004 and 1, with its deadline and health limit unchanged. The new build was a development build, and the load average about 60 on 32 cores.
Nothing was changed for that, and a node that restarts still repeats its pass, so ERASE-35 stays open.
