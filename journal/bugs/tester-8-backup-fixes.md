# Backups, erasure and import after the fixes up to 15596fbd

A model tester ran these on real processes.

## BACKUP-63 | loss | `restore --incomplete-backups skip` drops the later writes of a shard for an earlier backup that needs the same damaged pack, and calls it complete.

- **Promise:** K3, and backup.md: `skip` returns a shard to its last complete backup, if it has one.
- **Trigger:** One bit changes in a cold pack that all backups need. The source notices that before its last backup. The restore with `skip` prints "start from earlier backups, which are complete". The later writes are gone, and the object is still unreadable. If the pack is deleted instead, the shard correctly keeps its newest backup.
- **Cause:** `list_missing_packs` (crates/tiermem-backup/src/restore/load.rs:106) reads a pack only if the loaded rows have `is_damaged`. Otherwise it compares sizes. The rows of the earlier backup lack that flag, and the coordinator remembers only the manifest (crates/tiermem-node/src/restore/incomplete_backups.rs:55), not the pack.
- **95fe88a6:** No, it has no `skip`.
- **Fix to try:** Report the damaged packs with the incomplete shards, and verify them in each later load. The loop must then not stop at the first damaged pack (`missing.is_empty()`). Without a new message: when a load has skipped backups, verify the packs that the newest backup of the shard marks.

Script: backup/skip_selects_backup_with_same_damaged_pack (deterministic)

## BACKUP-64 | loss | After the operator has put a missing pack back, a repeated restore still counts the newest backup as incomplete, and `skip` discards it.

- **Promise:** K3, and backup.md: `skip` takes the last complete backup.
- **Trigger:** `restore --accept-data-loss` asks for a choice. The operator puts the pack back, and repeats the command. Without the option, it fails again with "lack payloads". With `skip`, the shard is rolled back, although its newest backup is complete.
- **Cause:** The refusal (crates/tiermem-node/src/restore/incomplete_backups.rs:68) leaves the plan on the nodes, which keep their result in `Load::Complete(shards)` (participant.rs:262). A new command clears only the state of the coordinator (restore.rs:66).
- **95fe88a6:** No.
- **Fix to try:** When a command resumes a plan, check the incomplete shards again. Dropping the plan on the refusal does that too, and fixes BACKUP-66, at the cost of a second load. An interrupted command needs the check as well.

Script: backup/repeated_restore_skips_repaired_backup (deterministic)

## BACKUP-65 | promise | Shards that a node of 95fe88a6 has loaded count as complete, so the restore neither asks nor warns, and ignores `skip` after the upgrade that it demands.

- **Promise:** K3, and backup.md: the restore asks if the newest backup lacks payloads, and `skip` takes the last complete one. This is a remainder of BACKUP-54.
- **Trigger:** With empty nodes of 95fe88a6, `skip` fails with "upgrade them, and repeat the restore". After that upgrade, the same command exits with 0 and no warning, and the shard has the incomplete backup with an unreadable object. Likewise, with a new coordinator and four old nodes, `restore --accept-data-loss` took the incomplete backup without a question or a warning.
- **Cause:** The client checks the reply (crates/tiermem-client/src/backup.rs:58) only after the old coordinator has stored a plan and started the loads. Those record the shard in `loaded_shards` without a check, and the new build skips such shards (crates/tiermem-node/src/restore/participant.rs:282). `validate_policy` accepts old nodes if the option is absent.
- **95fe88a6:** It takes the incomplete backup too (BACKUP-54).
- **Fix to try:** With `accepts_data_loss`, discard a stored plan that an earlier build has loaded, by a flag in the row. Warn if a founder cannot report incomplete backups.

Script: backup/restore_after_upgrade_ignores_skip (deterministic). `TIERMEM_RELEASED_BINARY` must be 95fe88a6. It needs backup/_lost_pack.py.

## BACKUP-66 | promise | A restore that asks for `--incomplete-backups` leaves a claim of a "copy", so a cluster that is then restored on other nodes erases nothing in the archive.

- **Promise:** E1 and K5. No copy exists, and no node of the refused restore has ever served.
- **Trigger:** `restore --accept-data-loss` is refused, and the cluster is later restored on nodes with other addresses. `erase` fails until `archive forget`, which its error and a warning of `status` name. The refusal of a restore without `--accept-data-loss`, for the same pack, leaves no claim.
- **Cause:** The error of `accept_backups` (crates/tiermem-node/src/restore.rs:208) bypasses the `delete_claim` of the other refusals (restore.rs:181).
- **95fe88a6:** It has no such refusal.
- **Fix to try:** Delete the claim on that refusal. A repeated command then finds the plan outdated in `is_plan_current`, and loads again, which also covers the trigger of BACKUP-64.

Script: backup/refused_restore_leaves_claim (deterministic). It needs backup/_lost_pack.py.

## BACKUP-67 | wrong answer | A clone with `--incomplete-backups keep` resumes the plan of an interrupted `skip`, and serves the earlier backup without a warning.

- **Promise:** K3, and backup.md: `keep` restores the newest backup.
- **Trigger:** `restore --clone` with `skip` is interrupted during its second load, and repeated with `keep`. Without `--clone`, the result is correct.
- **Cause:** The option is not in `RestoreOptions`, so the stored plan matches. For a clone, `is_plan_current` does not compare the backups (crates/tiermem-node/src/restore.rs:341). The rolled-back shards are only in the memory of the coordinator, which the new command clears.
- **95fe88a6:** No.
- **Fix to try:** Record the skipped shards in the plan. Discard such a plan unless the request has `skip`, and take the warning from it.

Script: backup/resumed_clone_ignores_keep (race: it must interrupt the load, and exits with 2 otherwise). It needs backup/_lost_pack.py.

## ERASE-50 | wrong answer | During an upgrade, `erase` can claim that no group begins like a shard boundary although nothing was deleted, and withholds `erased`.

- **Promise:** E2 and U1.
- **Trigger:** A namespace spans two shards. An upgraded node coordinates `erase`, and all replicas of those shards are on nodes of 95fe88a6. The command prints `removed, except for names in shard boundaries`, and advises an export into a new cluster. Through an old node, it prints `erased`.
- **Cause:** `list_retaining_shards` ignores failed calls (crates/tiermem-holder/src/erasure/boundaries.rs:69), and the old nodes refuse `ListUsedBoundaries`.
- **95fe88a6:** No.
- **Fix to try:** Report a boundary only if a replica of each shard of its namespace has answered. Otherwise, say that the boundaries were not checked.

Script: operations/erase_reports_used_boundary_during_upgrade (deterministic). `TIERMEM_RELEASED_BINARY` must be 95fe88a6.

## The replaced tests

| Test | As strict? |
|---|---|
| `accepted_loss_of_an_archive_service_restores_earlier_backups` | Its checks are the same, and it is no expected failure any more. It no longer demands success without the option, which the fix intends. It keeps its `restore_id` after the refusal, so it does not take the path of a new command. Only read. |
| `backup/restore_fails_with_replaced_archive_service` | Yes, with the same intended exception. It passed. |
| `backup/restore_fallback_rolls_back_intact_groups` | Yes. It tries without the option first, so a silent rollback still fails it. It passed. |
| `operator/runbook_for_lost_shard_rolls_back_other_shards` and `writepath/bad_sector_in_last_copy_blocks_backups` | Yes: `keep` is the earlier behavior. Both passed. They pass the option without being asked, and earlier builds reject it, so they can no longer show their bugs on 95fe88a6. |
| `tiers/starved_archive_serves_only_abandoned_connections` | Yes. The code has only moved. Only read. |

## What held

- Five random histories with splits, deletions and up to three lost packs, two of them with an `erase` in the source. After `skip`, each group had one of its values, no erased value returned, `erase` removed the dropped values from the archive, and a second restore gave the same data.
- `skip` in a cluster that `--at` had restored did not select the discarded history.
- The runbooks for a lost shard and for a lost archive service (up to the restore), through their scripts. The recovery from a clone after `keep`, step by step.
- Six clients with commits, deletions that find nothing and 1,687 moves, during a rolling upgrade from 95fe88a6, `finalize`, changes of the time scale, a split, a pause, kills and three `erase` commands. No call failed, no read was wrong, no sampled deleted value stayed, and a restore had the last values.
- An import of 700,000 embeddings, killed after each of its commits and repeated. The names and trace records were equal to the source.
- `erase` after `restore --at` on a versioned MinIO bucket, with 12 hidden packs and a dropped split.
- 14 boundaries among unusual names: `erased` while the groups existed, and the warning after their deletion.
- With all name servers down, `restore` refused after 30 s. With one of three, it succeeded.
- `status` on an empty node names `restore` first.

## Leads

- `skip` does not say how far a shard went back, and the last line has only the newest time of all shards. From the code, it can also select an expired backup that is still the base of a chain, even the empty first one.
- `skip` on a clone may not converge while a running source writes incomplete backups faster than the clone loads them.
- The timeout of 2 s of `ListUsedBoundaries` may cause ERASE-50 without an upgrade.
- While the clocks are disputed, no start of an erasure wait is stored, so `status` may not report a missed deadline in the archive.
- Not run: wrong clocks, restarts before the first backup, sweeps without `s3:ListBucketVersions`, and the runbook for a full archive. Nodes with a space, `ü` and `+` in the prefix of `archive.url` did not start; the cause was not examined.
