# ACCESS-9: the routing showed a group name of a deleted tenant

Found by a model tester.

## Symptom

`GetRouting` gave a re-created tenant a shard boundary with an old group name. The cursor at the end of a shard had it too.

## Cause

Boundaries were redacted by the name of the tenant, not by its incarnation.

## Fix

The map has the next shard ID at the creation of such a tenant. In a namespace with an older boundary, its routing has no group
names, and its client lets a node forward the calls. Its cursors name the shard by ID.

## Test

`new_tenant_uses_an_old_shard_boundary_without_seeing_its_name` in `crates/tiermem/tests/cluster/access/tenant_deletion.rs`.

## Cost

One more hop for the calls to such a namespace, which need a client of this release. For a tenant that was re-created before
cluster version 5, every boundary counts as old.
