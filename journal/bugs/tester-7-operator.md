# Finds: backup, restore, erasure and the runbooks, with MinIO and 10 or more nodes

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

All at 95fe88a6. Run a script as `run_isolated python SCRIPT.py`; with `--control` it exits with 0.

## 1. `erase` prints `erased` while a node that has lost and regained a replica keeps the value

- **Script:** `erase_misses_node_that_regains_its_replica.py`. **Class:** leak. **Promises:** E1, E2.
- **Trigger (documented steps, one restart, default configuration):** A node is replaced as in resize.md. The sixth node joins, so node X leaves a shard, and keeps
  the old copies in a segment that other shards still use. While X restarts, `erase ADDRESS --max-wait 25s` times out. X returns, the drain gives it the replica back, and
  the operator repeats the command, as erasure.md allows.
- **Result:** `erased`, exit code 0, and a segment of X has the value. A third `erase` leaves it too. In one run, `erasure.deadline` was then set to 45 s: after 55 s the value was still there, and `status` was healthy.
  By the code it stays until another deletion or a compaction happens to hit that segment.
- **Runs:** 4 of 4; the control passes (2 of 2). A variant with a zone outage of 12 nodes did not leak (one run).
- **Cause (read; the control confirms that the first `erase` is needed):** `crates/tiermem-shard/src/erasure.rs:245-252` discards the hashes of deletions once the archive and the *present* members have
  confirmed them. A former member relies on another rule: without a replica, every group counts as erased (`crates/tiermem-holder/src/erasure/replicas.rs:171`). If it is a member again before its
  next pass, neither rule applies: the group is live, and `replicas.rs:142` loads the discarded range as empty. This is not ERASE-38: the fix of that bug, another pass, finds nothing here.
- **Elsewhere (read, not run):** No fault is needed if the periodic passes of the five members and of the archive all fall between two passes of X, and X regains the replica in that time.
- **Fix:** In `Deletions::load`, if `erased_count < forgotten_count` for a shard, treat every group of that shard as having a deletion. `has_dead_payload` then selects the segments.

## 2. The runbook "All five members of a shard are gone" rolls back shards that have survivors

- **Script:** `runbook_for_lost_shard_rolls_back_other_shards.py`. **Class:** loss. **Promise:** the result of that runbook, "the other shards are complete" (`docs/operations/runbooks.md:93-94`).
  It was a lead of the earlier operator report, without a script or an ID.
- **Trigger (five lost disks, the case for which the runbook is written):** In 10 nodes with 20 shards, the loss of one shard's members left 7 further shards with one or two members.
- **Result:** `backup` fails, as the runbook predicts, and has skipped those shards too. Its error counts them ("all but 8") and names one. `restore` exits with 0 without a warning, and prints only the time of the *newest*
  backup. 173 of 400 groups then have their old value, although the lost shard had only 21.
  Step 1 of the restore has stopped the survivors for good.
- **Runs:** 3 of 3; the control passes (2 of 2). Also seen once each on MinIO with 10 nodes in three zones, and with 12 nodes.
- **Cause (run):** A backup needs a leader (`crates/tiermem-backup/src/service.rs`, `create_backup`), and the runbook does not resume the shards without a quorum. In one run on MinIO with three zones,
  `declare-lost --accept-data-loss` and replacements came first: 42 of 400 new values were lost, against 127 of 300 with the runbook; both runs had lost two whole shards. That path needs `restore --accept-data-loss`, because some payloads are lost.
- **Fix:** Put `declare-lost --accept-data-loss` and the replacements before `backup`, as the remedy in `crates/tiermem-server/src/status/health.rs:53` does; the script must then follow the new text.
  Let `backup` name every skipped shard, and `restore` print the oldest backup too (`restore/selection.rs:347`, `crates/tiermem/src/backup.rs:154`).

## 3. `erase ADDRESS` prints `erased` while three nodes have a refused put to that address

- **Script:** `erase_misses_bytes_of_refused_commit.py`. **Class:** leak. **Promise:** E2. E1 speaks only of deleted data, and the limits of erasure.md do not name this case.
- **Trigger (plain use):** A put of 600 kB to an existing group fails its `if_version`. The object does not exist, and the operator erases its address.
- **Result:** `erased`, exit code 0, with the usual warning that the address did not exist. Three segments have the value, also after a second `erase`.
- **Runs:** 3 of 3; the control passes. A put of 3 kB leaks too (one run). An interrupted stream of 5 MiB did not leak (one run).
- **Cause (read):** The bytes of a put reach the segments although its condition fails. The deletion of an absent object records nothing (`crates/tiermem-shard/src/commit.rs:240`), and a pass looks for dead payloads
  of a live group only if it has a recorded deletion (`crates/tiermem-holder/src/erasure/replicas.rs:171`).
- **Elsewhere (read, not run):** The same holds for the payload of a write that an accepted loss has dropped, which E1 does cover: `UnrestoredData::Dropped` matches no group in `select_erased`.
- **Fix:** Record a deletion of the group for each refused or skipped put whose bytes were stored, or at least when `erase` deletes an absent object of an existing group.

## 4. `erase` prints `erased` while a pack behind a delete marker has the value

- **Script:** `erase_skips_pack_behind_delete_marker.py`; it needs MinIO. **Class:** leak. **Promises:** E2, R6.
- **Trigger (an operator's mistake):** In a versioned bucket, a plain DELETE hides a pack that is the only copy of a group. The operator erases one object in it. The nodes have all permissions.
- **Result:** `erased`, exit code 0, and the noncurrent version has the value. `status` does report the missing pack. After the delete marker was removed, another `erase` left no version.
- **Runs:** 3 of 3; the control passes.
- **Cause (read):** `compact_pack` takes a 404 as proof that the bytes are gone (`crates/tiermem-migration/src/pack_erasure/rewrite.rs:141`), and the pass drops a pack with live payloads (`:121`). The migration
  report had this line as a lead. ERASE-39 has the same symptom, but another cause, and its fixes do not reach this line.
- **Fix:** List the versions of a missing pack. If one has bytes, keep the erasure pending and name the pack. Do not delete that version, which may be the only copy of the other payloads.

## What held

A model of 200 groups (puts, deletes, ranges, appends, trims and moves) ran against 10 to 13 nodes on MinIO, with and without versioning and zones. It checked every group after each step.
Five runs had about 80,000 commits; two of them deleted rarely, so that one deletion could not mask another. One run ended early, on a port collision of my own script.

- **Erasure:** About 30 confirmed erasures left no deleted value or metadata in any node file or object version: after drains, splits, restores, accepted losses, zone outages and power cuts,
  with backups off, and while MinIO was killed. Also after delete markers on a warm pack and on backups, and after `take-ownership` of an emptied versioned bucket.
  With a deadline of 75 s and no command, no value was overdue in four minutes of continuous joins and drains.
- **Backup and restore:** About 12 restores and 3 clones under load, with `--at` across splits, restores of restored clusters, and other node counts. One restore onto five nodes with too little NVMe.
- **Runbooks:** Two lost or wiped nodes; a lost zone; a power cut with two dead nodes or a dead zone; five drains at once; removed `index` and `log`; 7 or all nodes with new addresses; the drill with copied
  directories; three lost control members; three lost holders with the recovery from a clone; a full NVMe tier; and a MinIO disk that the cluster had filled.

## Leads

- On a full MinIO disk, `tiermem backup` printed only "waiting for 10 shards" for the 20 s that I gave it. `status` quoted a 500 of MinIO as "unavailable", not as full (one run).
- A disk that refuses even empty objects: a 507 is no definite refusal (`pack/retry.rs`, `is_definite_refusal`), so each refused upload needs a tombstone first. That may block "give up the backups". Not run.
- Find 1 without a drain: a node that returns after `cluster.failure_timeout` had replicas again within 3 s, and still had the deleted values then. With a repair that outlasts the outage, `erase` may confirm too early.
  My repair always ended first.
- Find 3 for the writes that an accepted loss has dropped, and for a skipped `if_absent` put. Not isolated.
- Not tried: Object Lock, bucket quotas, SSE, suspended versioning, TLS, `node restart`, `shard repair`, "two histories", and the erasure of names and search pages.
