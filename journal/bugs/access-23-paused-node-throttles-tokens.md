# ACCESS-23: while one node was paused, `create_token` timed out at 25 calls a second

Found by a model tester.

## Cause

A regression of ACCESS-21. A change kept its turn while its broadcast waited for the paused node.

## Fix

It returns its turn once most nodes have the map.

## Test

`unresponsive_node_holds_no_permit_of_an_access_change` in `tiermem-server`.

## Cost

The calls to the slowest nodes are not bounded by the turns.
