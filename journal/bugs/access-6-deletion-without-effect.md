# ACCESS-6: `tenant delete` succeeded and deleted nothing

Found by a model tester.

## Symptom

Through a node that had missed the creation, the command exited with 0, and the tenant remained.

## Cause

With `admin.token` or without credentials, a failed refresh of the map was ignored. The node then took the tenant for absent.

## Fix

An operator call is `Unavailable` after a failed refresh, except for `DeclareLost`, `RepairShard` and `GetVersions`. A data call
of an admin also confirms the map before it answers that a tenant does not exist.

## Test

`check_calls_without_a_confirmed_map` in `crates/tiermem/tests/cluster/access/stale_maps.rs`.

## Cost

The listings of tenants and tokens, `policy show`, `erase` and `backup` need three replicas of the control group.
