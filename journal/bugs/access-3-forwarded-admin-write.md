# ACCESS-3: a forwarded write of an admin reached the next tenant of that name

Found by a model tester.

## Symptom

A node retried the forwarding while the tenant was deleted and created again. The write then changed the new tenant.

## Cause

The leader bound the write to its own map, and not to the one in which the call was authorized.

## Fix

`Principal` has the map version of its authorization, and a node forwards it as `tiermem-forwarded-map-version`. The fence of the
deletion then refuses the write. `CommitStream` uses it too.

## Test

`crates/tiermem-server/src/tests/late_attempts.rs`: `late_deletion_and_late_forwarded_write_spare_the_next_tenant`.

## Cost

None.

## Alternatives and limits

A request of an admin that reaches its first node only after the new tenant exists names nothing but the tenant, and so addresses
the new one.
