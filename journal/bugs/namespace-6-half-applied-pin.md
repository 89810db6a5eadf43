# NAMESPACE-6: a pin that a later shard refused stayed half applied

Found by a model tester.

## Symptom

The pin of a namespace ended with `OutcomeUnknown` instead of `TierFull`, and held in the first shard only.

## Cause

Each shard checked its space only after the earlier ones had applied the pin.

## Fix

From cluster version 5, all shards check their space first (`CheckPin`). Shards with the same leader add up the DRAM that they
need. Once the first shard has the pin, the others copy it without a further check.

## Test

In `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`: `pin_that_does_not_fit_in_a_later_shard_has_no_effect`.

## Cost

One more scan of the namespace for each pin.

## Alternatives and limits

Two concurrent pins could both pass the check of a later shard; see [NAMESPACE-11](namespace-11-concurrent-pins.md).
