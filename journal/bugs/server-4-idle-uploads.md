# SERVER-4: idle uploads starved other tenants

Found by a model tester.

## Symptom

600 uploads that sent only their header held all `call_memory` for good.

## Cause

Nothing ended an idle stream, and nobody is admitted at the hard limit.

## Fix

An upload ends after 10 minutes without data. While the node is saturated, a stream that has transferred less than 64 KiB in
3 s needs a permit of `stalled_memory`, or it ends as `Unavailable` without effect (`grpc/stall.rs`).

## Test

`crates/tiermem-server/src/tests/slow_clients.rs`: `idle_uploads_leave_room_on_a_saturated_node`.

## Cost

On a saturated node with over 64 stalled streams, an upload can fail after a pause of 3 s.

## Alternatives and limits

A short timeout for all uploads would break slow sources on an idle node. A reserve for new tenants runs out with enough
tenants.
