# SERVER-1: `Pipeline` calls ran only while their client read

Found by a model tester.

## Symptom

A revoked token wrote 30 s after the revocation. A paused client kept admission slots and index snapshots, which blocked
other tenants and erasure.

## Cause

The calls were futures inside the response body, which hyper polls only while the client accepts data.

## Fix

Each stream has a task that runs its calls. A call reserves the slot of its response before it starts, so it never waits for
the client. Queued responses are charged to `response_memory`.

## Test

`crates/tiermem-server/src/tests/slow_clients.rs`: `pipeline_calls_end_while_the_client_does_not_read`.

## Cost

One hand-off between tasks and one permit for each call, and one copy of byte ranges and trace records. The effect on
throughput was not measured.

## Alternatives and limits

The token is not checked again before the proposal. A commit that began before the revocation can still end after it, but its
client can no longer delay it.
