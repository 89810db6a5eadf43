# ACCESS-2: a deletion without `--recursive` deleted a concurrent write

Found by a model tester.

## Symptom

A commit of an admin and the deletion both succeeded.

## Cause

The node listed the namespaces, and then ran the recursive deletion.

## Fix

The control group seals the tenant, so nodes answer its new writes with `Unavailable`. Each shard fences the writes from older
maps (`FenceTenant`), and then reports whether it has a namespace. One entry ends the seal, and begins the deletion only if no
shard has data and no token exists. The control leader resolves a seal whose call was interrupted.

## Test

`crates/tiermem-verify/tests/scenarios/tenants.rs`: `deletion_of_an_empty_tenant_deletes_no_concurrent_write` and
`interrupted_seal_ends_without_an_operator`.

## Cost

One more entry in each shard. Before cluster version 5, such a deletion is refused. A write in flight can fail with
`PermissionDenied` although another write makes the deletion fail too.
