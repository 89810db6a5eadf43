# ERASE-35: the erasure of segments waits for uploads

One cause is fixed. ERASE-35 stays open, because the rolling upgrade with seed 1 was not repeated with the fix.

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

## Next step

Repeat the run with debug logs of `tiermem_holder::erasure`, which record each step, on an idle and on a saturated machine.
