# COPY-12: a running client adopted the identity of a refused node

Found by a model tester.

## Symptom

The only endpoint of a client started on a directory of a drill, and exited. The client then refused the four healthy nodes.

## Cause

One seed is a majority of one, so the client selected the provisional identity of that node, and forgot all other nodes.

## Fix

A client with a routing never changes to a provisional identity.

## Test

`running_client_selects_no_provisional_identity` in `crates/tiermem-client/tests/calls/identity.rs`, and the script `client_adopts_identity_of_refused_node.py`.

## Cost

Such a client waits until the node knows whether it runs in a copy.
