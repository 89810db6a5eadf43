# ACCESS-13: `token list` omitted a new token

Found by a model tester.

## Symptom

It showed during partitions.

## Cause

A node whose refresh had failed answered from its old map.

## Fix

That of [ACCESS-6](access-6-deletion-without-effect.md). The client then asks another node.

## Test

`check_calls_without_a_confirmed_map` in `crates/tiermem/tests/cluster/access/stale_maps.rs`.

## Cost

See ACCESS-6.
