# NETWORK-2: a stale DNS record bound a client to the wrong node

Found by a model tester.

## Symptom

After a record had been stale for 5 s, all commits of one client to the shards of one leader failed for good.

## Cause

`Routing` did not name the node that answered, so each probe confirmed the connection, and each `NOT_LEADER` selected it again.

## Fix

`Routing.node_id` names the node. A client sends no direct call to another node than the expected one, and takes a forwarder meanwhile. A probe opens a new channel if the
present one is 1 s old and leads to a wrong node, to another cluster, or to a node that refuses the probe. Calls in progress keep the previous channel. With nodes of older builds, a
`NOT_LEADER` that names the called node has the same effect.

## Test

`wrong_node.rs` in the tests of `tiermem-client`.

## Cost

At most one new connection a second to such an endpoint, while calls wait for it.

## Alternatives and limits

Marking the endpoint as unreachable would break a client whose only seed is a tunnel at the advertised address of another node. Older clients keep the bug.
