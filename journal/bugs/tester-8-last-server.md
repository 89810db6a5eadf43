# Reads during splits, restores, archive pins and index pages

The report of a model tester. Paths are under `crates/`. The causes were read in the code.

## API-16 | wrong answer | A prefetch during a split can skip a small, existing group and return False

- **Promise:** P3 and P11. `Group.prefetch` is false only for a group above `max_bytes`.
- **Trigger:** the thread that serves the prefetch gets no CPU while a split moves the group. About 1 of 40,000 prefetches, with 200 splits and starved threads. No data is affected.
- **Cause:** `prefetch` (tiermem-node/src/data/group.rs:80) checks the ownership only for its confirmed snapshot. `visit_groups` (tiermem-migration/src/engine.rs:213) takes another one, which may follow
  a split. Unlike `explain` and `move_group`, it does not check the ownership afterwards. By the code, `touch_groups` can also drop the touch of a prefetch that returns True.
- **95fe88a6:** It has the bug too (1 of 1). The build before this round: 2 of 2, and once in a mixed load. bb33ca40: 2 of 2. The control passes (1 of 1, on 322ff612).
- **Fix to try:** for a group, return `shard.check_ownership(&prefix).and(result)`.
- Script: splits/prefetch_during_split_skips_group (race)

## BACKUP-68 | hang | Two overlapping commands `restore --accept-data-loss` discard each other's plans, and neither finishes

- **Promise:** K3. backup.md says to repeat the command after an interruption.
- **Trigger:** the operator repeats the command while the first one still runs, as after a lost terminal. Neither had finished after 40 s (2 of 2), and neither printed an error. Without the flag, both finish in 8 s.
- **Cause:** since 74b3868f, `is_resumed && options.accepts_data_loss` (tiermem-node/src/restore.rs:213) discards any plan whose ID is not that of the request. Each new plan has a new ID, which only its creator learns.
- **95fe88a6:** Not run. It is a regression: c43940f1 finishes in 6 s.
- **Fix to try:** discard the plan only for `restore_id == 0`, and fail a call with another non-zero ID with "another command has replaced the plan".
- Script: backup/overlapping_restores_never_finish (deterministic)

## BACKUP-69 | promise | After a restart or pause of its coordinator, a clone with `skip` rolls a shard back without the warning that names it

- **Promise:** `rolled_back_shard_ids`, from which the command warns; backup.md does not mention the warning. The restored data is what `skip` asks for.
- **Trigger:** the first endpoint restarts, or pauses for 4 s, during the load of the earlier backup. The command exits with 0.
- **Cause:** the skipped backups are only in the memory of the coordinator (`list_incomplete_shards`, tiermem-node/src/restore.rs:230). Another coordinator accepts the plan of a clone unchanged. A restore that is no clone warned (1 of 1).
- **95fe88a6:** It has no `skip`. 322ff612 has the bug too.
- **Fix to try:** store the skipped shards in the plan.
- Script: backup/restarted_coordinator_omits_rollback_warning (race)

## What held

On bb33ca40:

- `backup/resumed_clone_ignores_keep` passed 3 of 3, and the scripts of PLACEMENT-18 and PLACEMENT-23 once each.
- A load of reads, prefetches and conditional commits during splits, with starved threads, had no wrong read. API-15 did not show on the older builds either, so that does not confirm its fix.

On earlier builds of this round, because bb33ca40 was ready late:

- About 85,000 checked calls (reads, listings, searches, conditional commits, overrides) during 297 splits had no wrong answer but API-16. One run had kills and pauses. In the first run, the check of trace reads was itself wrong, and is not counted.
- Large downloads, exports and searches during 86 splits were correct.
- 216 random commits with range deletions agreed with a model of the dimension counts.
- 264 searches before and after an upgrade from 95fe88a6, of groups on NVMe and in the archive, agreed with brute force.

## The replaced tests

- `operations/erase_reports_used_boundary_during_upgrade` is weaker than its original, which required `erased`. It still fails on the false report, but would pass a build that never checks boundaries during an upgrade.
- The two scenarios with `finish_restore` have the same checks of the data. Their limit is not the same 60 s: it counts 240 sleeps, and no longer the time of the calls.

## Leads

- A large group that got a commit under its archive pin, and a read right after the removal of the pin, kept its old state in the archive (2 of 2 cases). It may have left the archive before the read.
- With repeated faults, continuous splits and three busy CPUs, 15 of 34 text searches across up to 66 shards timed out after 40 s. Simpler runs did not repeat that.
- Two calls of `move` timed out after 40 s while a split moved their group every 0.7 s.
- 5c3d9940 was only read.
