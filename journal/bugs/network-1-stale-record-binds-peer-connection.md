# NETWORK-1: a stale DNS record bound a peer connection to the wrong node

Found by a model tester.

## Symptom

Nodes that restarted with each other's IP addresses, while DNS was stale for 10 s, never rejoined. With all five, no shard had a leader.

## Cause

The wrong node refused each call and dropped each Raft batch, but kept the connection. The retries kept it from becoming idle, so the name was never resolved again.

## Fix

The node that has accepted a connection closes it 1 s after a frame for another node or cluster, or from a sender that it does not know at that address, unless the
connection has carried a frame for itself in the last 60 s (`tcp/recipient.rs`). That needs no new message, so it also frees callers of older builds.

Calls without a route, such as `Describe` and `Join`, name no recipient. They have their own connection, which the caller replaces after 5 s (see NETWORK-12).

## Test

`nodes_reconnect_after_stale_records_have_led_to_the_wrong_peers` in `tiermem-server`; `frames_for_this_node_keep_a_shared_connection` and
`calls_without_a_recipient_get_a_new_connection_while_they_continue` in `tiermem-transport`.

## Cost

While a node refuses all traffic of a peer, as before it has joined, that peer reconnects once a second on each lane that it uses.

## Alternatives and limits

The name in the handshake does not distinguish two clusters, and a node can join after the handshake. Closing at the first wrong frame would interrupt the calls to a node that
has replaced another at the same address. A wrong node of an older build still keeps the connection, until its upgrade restarts it.
