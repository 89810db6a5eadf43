# NAMESPACE-9: a restored cluster removed a new TTL

Found by a model tester. The reported case is fixed, and one that needs further faults remains.

## Symptom

The clocks of the source were an hour ahead. In the restored cluster, `set_ttl` on a namespace in two shards succeeded and left no
TTL. The fix of NAMESPACE-8 caused this.

## Cause

Each TTL that started before the time of the backup counted as restored, so the longer one of a later shard replaced it.

## Fix

The refresh that follows a client's change of the TTL never extends it. The leader of the first shard also records the start times
that clients have set in its term, and refuses to extend those, which covers periodic refreshes and interrupted calls.

## Test

`restored_cluster_keeps_a_ttl_that_starts_before_its_backup` in `crates/tiermem-verify/tests/scenarios/namespace_overrides.rs`.

## What remains

By the code, and not reproduced: the clock is still before the time of the backup, the first shard changes its leader after it has
applied the TTL, and a later shard refreshes on its own before the call or its retry arrives. The longer TTL then wins, so no data is
deleted. A flag in the namespace row would close this.
