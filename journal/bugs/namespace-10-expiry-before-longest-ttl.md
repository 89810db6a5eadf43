# NAMESPACE-10: restored groups expired before the longest TTL applied

Found by a model tester.

## Symptom

A TTL was removed, and only a later shard was backed up afterwards. After a late restore, the namespace had no TTL, but the groups
of its first shard were gone.

## Cause

The expiry in the first shard did not wait for `ExtendRestoredTtl` from the later shards. A middle shard had the same race.

## Fix

Before a shard expires groups by a restored namespace TTL, it has the shards of that namespace refresh their copies
(`RefreshOverrideCopy`), and then refreshes its own.

## Test

`first_shard_expires_no_group_before_it_has_the_longest_restored_ttl` in
`crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`. `restored_ttl_of_all_shards_expires_their_groups` checks that
expiry still happens.

## Cost

One call to each shard of the namespace for each page of groups that expire by a restored TTL. That expiry waits while one of those
shards has no leader, or a leader of the previous release.
