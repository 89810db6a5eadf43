# NAMESPACE-4: a restore left a hidden TTL

Found by a model tester.

## Symptom

After a restore, `get_overrides` showed no TTL, and a new group in a later shard expired.

## Cause

The shards of a namespace come from backups of different times, and nothing compared their overrides.

## Fix

That of [NAMESPACE-3](namespace-3-concurrent-ttl-changes.md): a later shard copies the overrides of the first at the start of
a term and before each expiry.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`: `ttl_that_the_first_shard_has_replaced_deletes_nothing`, which
creates the same difference without a restore.

`restore_keeps_the_longest_ttl_of_the_shards` restores it.

## Cost

See NAMESPACE-3.
