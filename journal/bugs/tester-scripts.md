# A run of the scripts of all fixed bugs

A model tester ran 14 scripts at a time on 18 shared cores, at a load average of 60 to 226. The builds used the development profile.

| Pass | Commit | Scripts | Passed | Failed |
|---|---|---|---|---|
| First | 2bcef0ed, before the rules of the archive and the clock | 171 | 164 | 7 |
| First | f6f89e33, before the rules of erasure | The other 269 | 266 | 3 |
| Second | f7b8069a, with all three | 341 of 442 | 338 | 3 (SPACE-16, CLIENT-12, BACKUP-37) |

The time ran out during the second pass, which covers all of the sections ERASE, ARCHIVE, SPACE, COPY, BACKUP and TIME.
Link errors from a stale incremental cache had delayed its build by about 25 minutes.

Of the 24 cases that users of other systems reported, 23 were to run, without the search of a daily user. All 23 passed on f6f89e33.
On f7b8069a, 23 ran and 23 passed.

## The ten failures of the first pass

| Bug | Cause | Afterwards |
|---|---|---|
| ACCESS-16, CLIENT-20, QUORUM-24, QUORUM-28 | `FileNotFoundError`: they started before the build of 86a5a7f was ready. | Passed on f6f89e33 |
| QUORUM-21 | `KeyError: 'TIERMEM_NEXT_BINARY'` | Its [replacement](replaced-tests-scripts.md) passed on f6f89e33. |
| TIME-12 | All four puts failed with an unconfirmed time. 2bcef0ed precedes 2ce23467, which carries the interval to clients. | Passed on f6f89e33 |
| COPY-21 | The set-up made only 47 of 66 claims in 120 s, at a load of 218. | Passed on f6f89e33 at a load of 73 |
| CLIENT-12 | The tested native module came from `cargo build --workspace`, which enables Tokio's feature `signal`. `cargo tree -p tiermem-python` shows that the package alone does not. | Not run with a module that maturin built |
| SERVER-12 | See below. | Open |
| SPACE-16 | See below. | Open |

## SERVER-12

`access/overlapping_range_reads_block_node` failed in 1 of 1 runs on 2bcef0ed, 2 of 6 on f6f89e33, and 1 of 3 on the release f5579644.
Three to eight of 40 commits of another tenant failed with an error, 15 s or more after the deadline of the reads.

In one failed run, the leader got a quarter of a core, and a stack dump had all four workers in `RangeScanner::scan_part`. The inner frames match
`dirty_keys::merge_keys`, which compares every sorted run twice for each key. From reading, the runs are many if a flush seals the keys
before `index-sort` has merged them, because that thread merges only the active keys. A heap in `merge_keys` would bound that cost; it was not tried.
Why the expired reads were still running was not traced.

## SPACE-16

`storage/compaction_fills_disk_with_metadata` failed in 4 of 4 runs on f6f89e33 and f7b8069a, and in 1 of 4 on f5579644.

The script was known to fail in [one of three runs](space-18-compaction-beside-full-disk.md), probably through SPACE-18. The release was an optimized
build and the others were not, so these runs neither show nor exclude a regression. A comparison needs the same profile for both.

## BACKUP-37

`backup/restore_fails_with_replaced_archive_service` failed in 1 of 4 runs on f7b8069a, 0 of 1 in the first pass, and 0 of 3 on f5579644.
`restore --accept-data-loss` exited with 0 and warned that "the restored cluster has no backup of its own". The first read then failed for 30 s with
"the packs are spread over 2 archive services, but --archive leads to 1 of them". That is a refusal and no timeout of the set-up.
The cause was not traced, so a regression is not excluded. The error shows that `services/count` still named the lost service.

## Follow-up by a second model tester

Both main and f5579644 used the development profile here. CLIENT-12 passed in 1 of 1 runs with a module that maturin built.
The remaining failure of the script of SERVER-12 is now SERVER-16; it was not run again.

### The failure of the script of BACKUP-37 is BACKUP-54, and no regression

The unchanged script passed 3 of 3 runs on each build. A variant, under more load, read all 80 groups before and after `archive take-ownership`.

| Build | Runs with failed reads | Groups that failed in those runs |
|---|---|---|
| main | 7 of 12 | 1 to 17 |
| f5579644 | 6 of 12 | 3 to 15 |

With `--accept-data-loss`, `read_shard_backups` checks the manifest and the row objects, and the load skips its check of the packs. So a backup is selected
if those objects are on the surviving service, even if its packs are not. The [fix of BACKUP-37](backup-37-replaced-archive-service.md) names that cost.
A read then gets `NotFound`, which `confirm_absence` replaces with the error about the services, because `services/count` still names the lost one.
After `archive take-ownership`, the same number of reads failed with another `UnavailableError`. All other reads returned a committed value.
The locations of the packs were inferred from the code, and not inspected.

The class is promise: the operator has accepted the loss, docs/operations/backup.md says that the restore continues without missing payloads, and no answer is wrong.

### Review of "Serve concurrent moves of a group with one migration"

This review only read the code. It found no call that succeeds without a migration of its own data to its durable tier.
The served calls are listed before the snapshot and before `BeginMigration`, so the plan includes every commit that preceded them, and a deposed leader completes none.
A deferred or failed job completes no call. Each call checks the pins and the DRAM capacity in its first iteration, and sets or clears the DRAM hold itself.

That last step is not atomic with the migration. A served move to DRAM can wake after a concurrent move to the archive has finished, and then holds an archived group in DRAM.
A served move to the archive can likewise clear the hold of a concurrent move to DRAM, so that both succeed and the group is on NVMe.
The race existed before, but its window now includes one pause of the loop, 20 to 320 ms. It affects only the placement, and was not reproduced.

### The script of SPACE-16 fails on both builds

It failed in 3 of 3 runs on main and in 3 of 3 on f5579644, with 11 and 9 of 15 disks below 16 MiB, at a load average of up to about 70.
It already runs under the open SPACE-18, so it has no new ID. It also remains under SPACE-16, where it can fail `pytest regressions --fixed`.
