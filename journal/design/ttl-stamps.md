# A TTL starts with a later log entry

## Problem

A commit carried the start of its TTL, which the leader read before the proposal. A pause or a stalled log made that time too early, and
a jump made it too late. TIME-1, 4, 8, 13 and 20 each added a correction. TIME-14, 21 and 22 remained, because a crash can prevent any
correction, and because three nodes cannot tell a jump of one from a pause of two.

## Rule (T1)

Applying a commit under a TTL marks the group as unstamped, and an unstamped group has no expiry time. The leader reads the applied counter,
then samples the clocks, and proposes `StampTtls { counter, time }`. A crash now only delays a TTL, because the mark is in the log.

The rule as first written covered only commits. A change of overrides has the same flaw, so every change of the TTL that applies to a
group marks it too: its own TTL, that of its namespace, a copy from the first shard, `ExtendRestoredTtl` and `ClampTimes`. An import is a commit.
Reads and touches never look at a TTL, and an export has only its duration.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the stamp? | In the group row. A table from counter to group lists the marks, so a deleted key has no name. | A table from counter to time saves the second write of the row. But the expiry index would have the unchecked times, so a jump would still delay it, and the table needs its own collection. |
| How does the TTL of a namespace start? | The namespace row has the counter of its latest change. The refresh of a group marks it if its mark is older. | A stamp for the namespace needs a second refresh of all groups. Copied to a later shard, it can precede a commit that found no TTL there. |
| What if the clocks never agree? | The leader accepts bounds of 2 s plus the time that it has waited. | With a fixed 2 s, no TTL would start while three nodes differ by 3 s. Without waiting, a jump of an hour delays each TTL by an hour. |
| Does the stamp wait for the response? | No. | Another leader cannot know when the response arrives, so it would be no guarantee, and each commit would have to register itself. |
| Does the upgrade stamp all groups? | No. A running TTL keeps its start. | It would restart every TTL. |

## Costs

- In the simulation, 10 s of consecutive commits under a TTL cause at most 51 stamps. Commits without a TTL and an idle shard cause none
  (`only_commits_under_a_ttl_cause_stamps_and_share_them`). A group without a TTL has the rows of version 5. No latency was measured.
- A commit under a TTL no longer waits for a round of heartbeats. Each commit reads the shard row instead of a namespace row and a group row.
- A TTL ends late by the wait for its stamp: a failover, a dispute, the refresh of a large namespace, up to 30 s for the copy of an
  interrupted change, or the time until the restore of a backup that has the mark.
- If the TTL of a namespace in several shards is set during a jump, the repair of that time restarts it once in the later shards.

## What it changed elsewhere

- A restored group can be stamped after the restore, so its start no longer shows that it was restored. NAMESPACE-8 now compares its
  version with the counter of the restore.
- A later shard copied an equal TTL only if its start was higher. A TTL that was removed and set again at an earlier time kept its old
  start there. Any other start now counts as a new setting.

`data/ttl_start.rs` remains for shards below version 6, which keep TIME-14, 21 and 22 until `upgrade finalize`. It no longer corrects
a commit that deletes its group, because that wrote the name to the log again. A first attempt skipped the correction of every absent
group. The deterministic `before_apply` test showed that a cancelled commit can be applied after that check.

## Checks

Random runs without the fault `ClockSkew` have six groups with a TTL of 2 s (`simulation/ttl_audit.rs`). A linearizable read that
misses a commit bounds its start from below, and all groups must expire at the end.

| Check | Without stamps | With stamps |
|---|---|---|
| Random seeds | Forced to version 5, 1 of 40 failed: a group lived 818 ms. | Seeds 0 to 59 and 100 to 299 passed. |
| `consensus/jump_in_partial_partition_delays_ttls` | 487 groups outlived their TTL on f5579644. | Passed |
| The scenarios of `ttl_starts.rs`, `ttl_stamps.rs` and `slow_commits.rs` | | Passed with each of nine seed offsets |

No random run has an upgrade or a paused machine with stopped clocks; only scenarios cover those.
