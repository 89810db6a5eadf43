# BACKUP-49: `shard repair --accept-data-loss` keeps the inline payloads of a deleted group

**Found by** a model tester. After the repair, `restore` of a confirmed backup failed with "an object refers to the absent payload row",
`erase` confirmed although the value stayed in each index, and `status` showed `query_failed`.

**Cause.** `purge_group` deleted the payload rows, but not their `InlinePayloads` rows. A comparison with an ordinary deletion showed two more
omissions: it did not outdate the backup, and a pack that it emptied kept its `max_version`, so the retained backups did not pin it.
The repair already covered all other tables.

**Fix.** At cluster version 5, the repair deletes the inline rows of deleted groups, recomputes `inline_bytes`, outdates the backup and raises
`max_version`. A restore deletes such inline rows at each version, so existing backups restore.

**Tests.** The five that follow `create_repaired_shard` in `tiermem-shard/tests/shard/rebuild.rs` failed without the fix.

**Cost.** A repair reads the payload rows once more.

A repair at version 4 keeps its effect; see BACKUP-50.
