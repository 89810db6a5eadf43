# CLIENT-27: a client kept a forwarder that could not reach the leader

Found by a model tester.

## Symptom

The client and one follower could not reach the gRPC port of the leader. Commits through that follower took over 9 s, or had an unknown outcome.

## Cause

A client kept a forwarder as long as that named a leader.

## Fix

`Routing.unreachable_node_ids` lists the nodes that the forwarding client of a node has failed to reach for 0.7 s. A client leaves such a forwarder if it has another, and avoids it for later calls.

## Test

`forwarded_call_leaves_a_node_that_cannot_reach_the_leader` in `tiermem-client`, and `forwarder_reports_a_leader_that_it_cannot_reach` in `tiermem-server`.

## Cost

`GetRouting` visits each node of the map once more. A report expires 10 s after the last probe, and one call then waits for the forwarder again.

## Alternatives and limits

A forwarder that refuses at once would give errors to HTTP and plain gRPC clients in each failover. Those clients, and older ones, still wait at such a node.
