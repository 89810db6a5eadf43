# NAMESPACE-1: an override of a group timed out in a namespace that spans shards

Found by a model tester.

## Symptom

Outside the last shard, `set_ttl` and `set_target` of a group or an object ended with `OutcomeUnknown`, although they were
applied.

## Cause

The change was passed to the later shards for every address. They do not own the group, and refused it.

## Fix

Only a change of the namespace itself is passed on.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`: `group_in_first_shard_accepts_a_ttl`.

## Cost

None.
