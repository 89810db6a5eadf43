# NAMESPACE-8: a restore applied a removed TTL to a later shard

Found by a model tester.

## Symptom

A TTL was removed, and only a later shard was backed up afterwards. Its restored group, which never had a TTL, expired. The fix of
NAMESPACE-3 caused this.

## Cause

The later shard replaced its newer copy with the older overrides of the first shard.

## Fix

The longest restored TTL wins. If the TTL of the first shard was set before the newest restored backup, and a later shard has
restored groups with a longer TTL or none, that shard sets its own in the first shard (`ExtendRestoredTtl`).

## Test

`restore_keeps_the_longest_ttl_of_the_shards` in `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`.

## Cost

A TTL that only some of the backups have is lost, like any other recent write.

## Alternatives and limits

Numbering the overrides would not help the backups of format 4.

[NAMESPACE-9](namespace-9-restore-discards-new-ttl.md) moved the comparison of the TTL into the entry.
