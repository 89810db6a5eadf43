# Finds: the fixes of the archive, backups, exports and erasure

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested: the build of 1150cc3e, which has 4be1d0ad and 597ddfde..b730099d. Run a script as `run_isolated python SCRIPT.py`; each passes with `--control` (one run each).
`_archive_proxy.py` is an unchanged copy of that in `migration/`. Finds 1 to 4 are regressions.

## 1. `restore --accept-data-loss` rolls intact groups back, and a removed TTL then deletes one

- **Script:** `restore_fallback_rolls_back_intact_groups.py`. **Class:** loss; a regression of the BACKUP-54 fix.
- **Promise:** backup.md, "unless an intact group has been written since", and fallback.rs:4, "never rolls an intact group back".
- **Trigger:** The archive loses one pack. Since the previous backup, the intact groups of that shard have had only changes that add no payload.
- **Result:** Exit code 0, and no warning. All five changes are undone, although the newest confirmed backup has them: a deleted object, a deleted group and trimmed records
  return; a value that was overwritten with `b""` has its old bytes; and a group whose TTL was removed gets it back, **and is deleted**.
- **Variant, which the text of backup.md permits:** The group with the lost payload loses all its intact later objects too: 50 of 50, against 0 of 50 on 95fe88a6 (one run each).
  The command does not say that it took an earlier backup, or for which shard.
- **Runs:** 3 of 3. 95fe88a6 passes.
- **Cause (read):** `crates/tiermem-backup/src/restore/fallback.rs:44` and `:57` take the highest version of the *payload rows* as the latest change. Those changes leave no such row.
- **Fix:** Compare all rows of the two backups (groups, objects, overrides, and absent ones), and fall back only if they differ in nothing but the missing payloads.
  Simpler: never fall back by default, but print the `--at` time of the complete backup. In any case, print each replaced shard.

## 2. No restore is possible from a service that ignores `If-None-Match`

- **Script:** `restore_fails_if_service_ignores_preconditions.py`. **Class:** outage; a regression of the ARCHIVE-42 fix. **Promises:** K1, K3.
- **Trigger:** A service that accepts the header without evaluating it, which archive.md of 95fe88a6 permits. All nodes are lost; the backups are intact.
- **Result:** `restore` prints nothing for 120 s, and no node logs the cause. It then fails with "repeat the command to resume it" and the name of the header. 3 of 3 values stay unreadable.
  archive.md says only that uploads and backups stop.
- **Also seen (one run):** After the upgrade of a cluster on such a service, `backup` printed only "waiting for 1 shards" for the 25 s that I gave it, and `status` was healthy, with the warning. The changelog has no upgrade step for this.
- **Runs:** 3 of 3, one of them with backups of 95fe88a6, and one until the command gave up. 95fe88a6 restores in 5 s (2 of 2).
- **Cause (read):** `crates/tiermem-backup/src/restore.rs:132` uploads its marker as a pack, which needs the probe (`crates/tiermem-storage/src/pack/verification.rs:50`, `mod.rs:189`). `check_write` (`restore.rs:136`) tolerates only `Full`.
- **Fix:** Exempt that marker, which has no data, from the probe, and end the restore with the warning "no backup of its own". Or fail at once with `InvalidArgument`, and document it. Add an upgrade step.

## 3. `erase` misses a pack behind a delete marker after a restore

- **Script:** `erase_misses_hidden_pack_after_restore_fallback.py`; it needs MinIO. **Class:** leak. **Promises:** E1, E2, R6. It is the rest of ERASE-47.
- **Trigger:** In a versioned bucket, a plain DELETE hides a cold pack. `restore --accept-data-loss` falls back to the backup from before that pack. The operator erases the group.
- **Result:** `erased`, exit code 0, no problem in `status`, and the noncurrent version has the value.
- **Runs:** 2 of 2. 95fe88a6 passes this script. With `restore --at` in its place, both builds leak (one run each), so the gap is old, and the fallback is a new way into it.
- **Cause (read):** The restored shard has no row of the pack, and the sweep lists only current versions (`crates/tiermem-migration/src/packs/orphans.rs:32`, also `ownership/foreign_sweep.rs:78`).
- **Fix:** In a versioned bucket, let the sweeps after a restore or an accepted loss list versions.

## 4. During the upgrade, no command line can export search fields through an old node

- **Script:** `old_forwarder_drops_export_format_version.py`; it takes 95fe88a6 from `TIERMEM_RELEASED_BINARY`. **Class:** promise, low; a regression of the EXPORT-21 fix. **Promises:** A11, X1, U1.
- **Trigger:** The new command line reaches only a node of 95fe88a6, as behind a load balancer or firewall, and the leader is new.
- **Result:** Exit code 1, with "export with the command line of the release that the nodes run, or set format_version ... (it is 0)". The command line of 95fe88a6 fails in the same way,
  although it reads format 3. It does so before `finalize`, and upgrade.md has no step for it. No data is damaged.
- **Runs:** 2 of 2.
- **Cause (read):** The old forwarder drops the unknown field, so `crates/tiermem-node/src/data/read/export.rs:330` sees 0. The field has no `Requirement` in the client.
- **Fix:** Refuse format 0 only from cluster version 7 on, at the price of EXPORT-21 until then; or give the field a `Requirement` with a true message. Add the upgrade step for the command line.

## 5. One misrouted marker PUT makes an outdated archive current, and the real one outdated

- **Script:** `misrouted_marker_makes_outdated_archive_current.py`. **Class:** outage and promise; rare. **Promises:** R3, R2.
- **Trigger:** The endpoint leads to an outdated replica for the PUT of a marker, and to the real archive for the check after it.
- **Result:** Moves to the real archive fail with "an outdated copy ... run `take-ownership`". The replica, which lacks a cold pack, takes a move as the only copy.
  I first saw this in `run_migration_load.py 3 60 --services 2 --outdated`: the real archive was refused until the end of the run, one group was unreadable, and erasure was overdue. I did not try the documented merge.
- **Runs:** 2 of 2, and that load run. 95fe88a6 has it too (1 of 1). By the code, the ARCHIVE-40 fix makes it likelier: each warm upload now causes an urgent advance, which does not check before its PUT.
- **Cause (read):** `crates/tiermem-storage/src/pack/sequence.rs:233` checks only the *previous* markers after the PUT. Nothing shows that one archive has both those and the new one, and `:63` accepts the recorded marker alone.
- **Fix:** Before a marker is recorded, confirm it and its predecessor in one listing. Or let each check demand the last two markers.

## The edited tests

- **Weaker:** `runbook_for_lost_shard_rolls_back_other_shards.py`. Its bound was the group count of the lost shard (21 in my run, on 95fe88a6). It is now the number of failed reads of the source after `declare-lost` (45),
  with a timeout of 3 s. So any loss by `declare-lost`, and any timeout, raises the bound, and only counts are compared. It should compare sets, and compute the permitted set from the holders of the payloads.
- **As strict:** `erasure_removes_a_dropped_shard_that_no_claim_has_recorded`. The lower latency covers only the move of its set-up, the default of 100 to 200 ms returns, and the check of the claim and both final checks are unchanged.
  Moves are indeed slower: at a latency of 0.7 to 0.9 s, a move took 3.8 s (before: 3.1), that of a warm group 1.5 s (0.9), and an archive pin 3.8 s (1.6); one run each.
- **Changed with the behavior:** `group_keeps_its_local_copies_if_its_service_refuses_the_marker` no longer has a warm group, so it does not cover the last copy of one with a full service.
  `warm_group_keeps_its_local_copy_without_a_control_quorum` and `check_copy_is_refused_after_demotion` keep their checks.
- `mock_bucket.rs` and `wrong_clock.rs` answer the probe before their other logic, so no test there sees it refused or checks its time. The other edits lose nothing, and `partial_outages.rs` is stricter. I read the Rust tests, and ran none.

## What held

One run each, on the new build.

- `check_upgrade.py` from 95fe88a6, with rollback, faults, `finalize` and four restores: 49,507 calls, no violation.
- `run_migration_load.py` with `--small-tier`, and with `--services 2 --restore`: about 5,000 commits and 1,300 moves under archive and node faults, no violation.
- MinIO with versioning and a delete marker: `erase` completes for a warm pack. For a cold one it waits, also when repeated and after a restart of all nodes, and completes after either documented remedy. The script of ERASE-39 passes.
- Truncated objects: after the last backup (the restore refuses), before the backup of an idle shard, after a split, and a warm pack.
- `erase` while a node joins and another drains, and with a full bundled archive. Commits to a full NVMe tier: 1,214 in 30 s, against 1,239 on 95fe88a6.
- The new client on nodes of 95fe88a6 commits and reads search fields without a control quorum (two runs). The script of SEARCH-6 with f5579644 passes.
- The new runbook for damaged logs, with four damaged nodes and ten shards, lost nothing (run on 95fe88a6).

## Leads

- Find 1 for `delete_namespace`, tags, targets and namespace TTLs. Find 2 for `restore --clone` and `erase`. Find 3 after an accepted loss.
- The first move of a new cluster took 9.2 s at a latency of 0.7 to 0.9 s (before: 7.4).
- The runbook for a lost shard now leaves groups without their new value whose payloads had no copy on a survivor (45 against the 21 of the lost shard). I did not check whether they are old or unreadable.
- Not tried: the TypeScript client and HTTP in a mixed cluster, real MinIO policies, Object Lock, SSE, and a restore that is interrupted during its fallback.
