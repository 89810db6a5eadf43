# Reads during splits, restores, archive pins and index pages

The report of a model tester. Paths are under `crates/`. The causes were read in the code.

## API-16 | wrong answer | A prefetch during a split can skip a small, existing group and return False

- **Promise:** P3 and P11. `Group.prefetch` is false only for a group above `max_bytes`.
- **Trigger:** the thread that serves the prefetch gets no CPU while a split moves the group. About 1 of 40,000 prefetches, with 200 splits and starved threads. No data is affected.
- **Cause:** `prefetch` (tiermem-node/src/data/group.rs:80) checks the ownership only for its confirmed snapshot. `visit_groups` (tiermem-migration/src/engine.rs:213) takes another one, which may follow
  a split. Unlike `explain` and `move_group`, it does not check the ownership afterwards. By the code, `touch_groups` can also drop the touch of a prefetch that returns True.
- **95fe88a6:** It has the bug too (1 of 1). The build before this round: 2 of 2, and once in a mixed load. The control passes (1 of 1).
- **Fix to try:** for a group, return `shard.check_ownership(&prefix).and(result)`.
- Script: splits/prefetch_during_split_skips_group (race)
