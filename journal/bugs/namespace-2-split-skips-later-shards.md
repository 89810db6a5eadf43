# NAMESPACE-2: a namespace write skipped the later shards during a split

Found by a model tester.

## Symptom

An acknowledged TTL removal or namespace deletion had no effect in the later shards.

## Cause

The walk began at the end of the first shard, which was read after the apply. A split directly before the namespace had moved that
end below the namespace.

## Fix

If the first shard no longer owns the start of the namespace, the walk begins again at that start. The child has the result of the
request, so nothing is applied twice. Pin checks and prefetches use the same walk.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`:
`write_reaches_all_shards_although_the_first_splits_before_the_namespace`.

## Cost

None.
