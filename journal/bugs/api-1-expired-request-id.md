# API-1: a quiet shard applied an expired request ID

Found by a model tester.

## Symptom

A delayed append was duplicated, and a delayed namespace deletion removed newer data.

## Cause

The floor of a shard rises only when it removes results.

## Fix

Directly before each proposal of a write, the leader compares the ID with its confirmed time less the window.

## Test

`crates/tiermem-server/src/tests/request_age.rs`: `shard_without_writes_refuses_an_expired_id`.

## Cost

None.

## Alternatives and limits

A leader without a confirmed time relies on the floor of its shard.
