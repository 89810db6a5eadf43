# ACCESS-12: `policy set archive.durable=none` stored `true`

Found by a model tester.

## Symptom

`none` stored the built-in default of any key.

## Cause

It removed the key from a default configuration, which then supplied its default.

## Fix

`none` is refused unless the key can be unset, and the error names `policy reset`.

## Test

`only_a_target_can_be_none` in `crates/tiermem-node/src/cluster/policy.rs`.

## Cost

None.
