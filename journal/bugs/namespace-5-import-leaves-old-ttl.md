# NAMESPACE-5: a repeated import left the old TTL in later shards

Found by a model tester.

## Symptom

`import --overwrite` was interrupted and repeated. It succeeded, and an imported group expired by the previous TTL.

## Cause

Only the caller completed an interrupted change. The import saw the new TTL in the first shard, and skipped the call.

## Fix

That of [NAMESPACE-3](namespace-3-concurrent-ttl-changes.md): the cluster completes the change. The import is unchanged.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`: `ttl_that_the_first_shard_has_replaced_deletes_nothing` and
`interrupted_change_reaches_a_later_shard_with_its_start_time`.

## Cost

See NAMESPACE-3.
