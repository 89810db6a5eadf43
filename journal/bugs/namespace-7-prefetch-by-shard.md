# NAMESPACE-7: a prefetch selected by shard, not by last use

Found by a model tester.

## Symptom

In a namespace that spans shards, a prefetch promoted old groups of the first shard, and over 1,000 groups.

## Cause

The budget was spent in key order, with the limit of 1,000 for each shard.

## Fix

From cluster version 5, the first leader merges the candidates of all shards, selects, and then touches the selected groups.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`: `prefetch_selects_by_last_use_across_shards`.

## Cost

Two calls to each later shard instead of at most one.
