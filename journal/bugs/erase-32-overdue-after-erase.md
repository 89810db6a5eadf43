# ERASE-32: `status` reported an overdue erasure after `erase` had succeeded

- **Found by:** A model tester, with a deadline of 15 s.
- **Cause:** The deadline counted from the start of the last complete pass, even if nothing had been deleted since.
- **Fix:** A shard counts from the last poll that found no later deletion. After a long pass, a node catches up with its shards, and counts
  from then if they have no later deletion. That changes only the report of the node, and not the start of its next pass.
- **Test:** `no_erasure_is_overdue_after_a_late_pass_without_later_deletions` failed without the fix.
- **Remainder:** On a node, a deletion during a pass still counts from the start of that pass.
