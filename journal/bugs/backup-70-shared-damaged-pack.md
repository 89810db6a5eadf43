# BACKUP-70: `skip` rolled back a shard that only shared a damaged pack

**Found by** a model tester (`backup/skip_rolls_back_intact_shard_of_shared_pack`). The shard lost its writes since an earlier backup, although all its payloads were readable.

**Cause.** Since the fix of [BACKUP-63](backup-63-marked-packs-in-the-plan.md), the marks of one shard apply to all shards, and a load verified the whole of each marked pack. Two shards share packs after a split.

**Fix.** A load reads only the payloads that its own rows have in a marked pack. So damage in a payload of another shard, or in a deleted one, makes no backup incomplete.

**Test.** `skip_keeps_a_shard_whose_payloads_in_a_damaged_pack_are_intact`.

**Cost.** A load that needs a marked pack scans its payload rows a second time.

**Limits.** A truncated pack still counts as missing for each shard that refers to it. The refusal that asks for `--incomplete-backups` names all of those shards.
