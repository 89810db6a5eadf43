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

## Writes in flight

The first fix left a window: the token was checked when a call began, and a commit that was still writing its copies was proposed
after the revocation. The script failed in one of three runs on a busy machine.

Now `Caller` carries the token ID, and `Node::propose_with_token` checks it and queues the entry under the read lock of the
cluster map. The adoption of a map takes the write lock, and `token revoke` waits for that adoption. So an entry of the token is either
queued before every later write, or refused. A check outside the lock would still race. The command is encoded before the lock is taken.

A commit that follows a split, and a namespace deletion in its later shards, continue on another leader. They use the new peer call
`WriteWithToken` of cluster version 6. Before `upgrade finalize`, only the sender checks the token, which leaves one network hop.

Test: `writes_in_flight_are_refused_after_the_revocation_of_their_token` in `scenarios/tenants.rs`.

A fence in the log of every shard, as for a deleted tenant, would also cover unreachable leaders. It was not built, because each
revocation would then need an entry in every shard.
