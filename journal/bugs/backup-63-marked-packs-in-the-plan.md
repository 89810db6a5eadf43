# BACKUP-63: `skip` takes an earlier backup with the same damaged pack

**Found by** a model tester (`backup/skip_selects_backup_with_same_damaged_pack`). The shard lost its later writes, and the object stayed unreadable.

**Cause.** Only the newest backup marks the pack as damaged, and a load reads only marked packs. The [first fix](backup-63-to-67-incomplete-backups.md) kept the marks in the memory of the checking node.

**Fix.** One rule closes BACKUP-63, 67, 68 and 69: with `--accept-data-loss`, a plan belongs to one command, and has all the damage that this command has found. The nodes report the marked packs with
the incomplete shards. The coordinator puts both, and the objects with damaged rows, into the next plan, which replaces the previous one in the same call. Every node stores that plan durably.
The coordinator caches only its last plan, by its ID, because a node of cluster version 6 drops the new fields.

**Test.** `skip_remembers_a_damaged_pack_across_a_restart_of_all_nodes`.

**Cost.** The call that replaces a plan selects the backups three times instead of twice.
