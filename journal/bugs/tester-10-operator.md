# Tests of the operator's tools

A model tester ran backup, restore, erasure, export, import, and the upgrade from 95fe88a6 with its rollback, on 1ef33200.

## BACKUP-70 | loss | If one byte of a pack is damaged, `restore --incomplete-backups skip` also rolls back the other shards that share this pack, although their newest backups lack no payload.

**Promise.** backup.md: the option applies "if the newest backup of a shard lacks payloads", and `skip` "returns that shard to its last complete backup".

**Trigger.** A shard splits after an upload, so both halves refer to one pack. One byte changes in a payload of shard 1. `backup` reports "all but 1 of the shards are backed up", and the restore refuses with "the newest backups of the shards [1] lack payloads", so the operator chooses `skip` for shard 1.
The command then warns of `[1, 2]`, starts the nodes without a further question, and exits with 0. Shard 2 has lost all writes since the backup before that upload. With `keep`, only shard 1 is named, and every object of shard 2 is readable.

**Cause.** `list_missing_packs` (crates/tiermem-backup/src/restore/load.rs:117) applies `damaged_rows.marked_packs` of the plan to every shard, and verifies the whole pack, not the payloads to which the shard refers. So the second plan finds shard 2 incomplete, and skips each of its backups that needs the pack.

**Earlier builds.** 95fe88a6 has no `skip`. From the code, the fix of BACKUP-63 (96c49879) made it deterministic, because the marks were in the memory of one checking node before.

**Fix to try.** Apply the marks of the plan only to the shards in `damaged_rows.list_incomplete_shards()`, or verify only the extents of the shard's own payload rows.

Script: backup/skip_rolls_back_intact_shard_of_shared_pack (deterministic)

## ERASE-56 | promise | During an upgrade, `erase` prints `erased` without a check of the shard boundaries if a node of 95fe88a6 serves the call.

**Promise.** erasure.md: the command "also withholds `erased` if it cannot check a boundary, as during an upgrade". It is the rest of ERASE-12 and ERASE-50.

**Trigger.** Plain use. A boundary has the whole name of a deleted group, four of five nodes are upgraded, and the first endpoint is the old node. The new command line prints `erased`. Through an upgraded node, it prints `removed, except for names in shard boundaries`.

**Cause.** The `EraseResponse` of an old node has neither list of shards, and `format_boundary_warning` (crates/tiermem-client/src/erasure.rs:14) takes that for a check without a finding.

**Earlier builds.** No regression: 95fe88a6 has no such check.

**Fix to try.** Add a field that says that the boundaries were checked, and warn if it is absent while `Routing` has a boundary inside a namespace. Or say in the manual that the endpoint must be upgraded.

Script: operations/erase_through_old_node_omits_boundary_warning (deterministic; `TIERMEM_RELEASED_BINARY` must be 95fe88a6)

## BACKUP-71 | promise | `restore --cluster-id` with upper-case digits fails with "another `tiermem restore` has replaced the plan", and leaves the claim of a copy.

**Promise.** backup.md: `--cluster-id` selects the source. BACKUP-66: a refused command leaves no claim, which stops the deletions and the erasure of a running source.

**Trigger.** The ID is typed in upper case. No other command runs. The nodes start to load, and the second call fails.

**Cause.** `find_source_cluster` parses the ID, but `is_requested_cluster` (crates/tiermem-node/src/restore.rs:83) compares the text with the lower-case form, so the command does not recognize its own plan.

**Earlier builds.** Not run. The message is from the fix of BACKUP-68.

**Fix to try.** Parse `request.cluster_id` once, and compare the values.

Script: backup/restore_with_uppercase_cluster_id_fails (deterministic)

## What held

- Eight random histories with five writers and 144,000 steps: puts, streamed searchable values, appends, trims, all kinds of deletion, moves, and in six of them tags, targets and TTLs. Splits, joins, a drain, kills, 6 restores and about a dozen exports and imports ran between them. Reads and searches matched a model, and no call failed.
  After each of about 40 erasures, two of them by the deadline alone, no file had a deleted value, name, tag, metadata value or search field, and no log had any of those.
- Four of those histories began on 95fe88a6. They had rolling upgrades, two complete rollbacks, changing mixtures of both builds, and two `finalize` commands.
- Eight restores and clones with `skip` of four shards with lost packs, most of them with kills of nodes or of the command, a wiped node or a restart of the archive. Each shard had its last complete backup, and the warnings named the right shards.
- 15 exports and 22 imports of 300 groups, with kills, pauses, splits, timeouts of 300 ms and killed commands. Each copy was equal to its source.
- Export and import of 15 edge cases, such as search fields at their limit, streamed values of up to 70 MiB, empty and trimmed traces, 32 targets and eight dimension counts.
- After the upgrade, a restore without the pack that has only the rebuilt index page, and then a search, a backup, an export and an erasure.
- `erase` while one of two archive services has lost its volume, before or during the pass (five runs). It never printed `erased` early, and completed once the volume was back.

## Leads

- A restore that `is_plan_current` refuses, because the source has returned during the load, does not pass through `discard_if_refused`, so its claim may stay (read).
- A backup between the marking of a damaged pack and its repair may count as incomplete although the damage is in a dead payload, so `skip` would roll back without need (read).
- A restored cluster resolves disputed write times by the node IDs of its source (read).
- Only read: the fixes of CLI-12, ERASE-53 and EXPORT-24. The race of ERASE-55 was not aimed at. Not run: wrong clocks, credentials, and versioned buckets.
