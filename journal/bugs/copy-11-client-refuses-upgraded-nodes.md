# COPY-11: a client refused upgraded nodes during a rolling upgrade

Found by a model tester.

## Symptom

If no endpoint of a client was upgraded yet, its calls to the shards that an upgraded node led were slow or timed out.

## Cause

The fix of COPY-1 let only a seed select an identity, and nodes of 86a5a7f report none. Forwarding did not start either, because
each answered probe reset the time since which the refused node was unreachable.

## Fix

A client without an identity selects that of any node whose routing has each node at the endpoint that the client knows. A node with
another identity stays unreachable across probes, and is asked for its complete routing.

## Test

`client_calls_a_node_that_is_upgraded_before_its_seed` in `crates/tiermem-client/tests/calls/identity.rs`, and the script `client_refuses_upgraded_nodes.py`.

## Cost

One more probe at the first contact with an upgraded node.
