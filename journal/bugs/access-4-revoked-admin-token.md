# ACCESS-4: a revoked admin token changed the policy

Found by a model tester.

## Symptom

A node that had missed the revocation accepted `UpdatePolicy` and `TakeArchiveOwnership`.

## Cause

These calls, `GetPolicy`, `GetVersions`, the other calls for claims and `/api/explain` checked the token against the local map
only.

## Fix

All of them refresh the map first. Only the status, the metrics, `Init` and `Restore` do not.

## Test

`check_calls_without_a_confirmed_map` in `crates/tiermem/tests/cluster/access/stale_maps.rs`.

## Cost

One read of the control group for each such call.
