# ACCESS-5: `token revoke` succeeded while the token worked behind a partition

Found by a model tester.

## Symptom

Three of seven nodes were cut off. The command printed nothing, and the token read and wrote the shards of those nodes.

## Cause

A majority of the control group counted as success.

## Fix

The reply names each node that has not confirmed the map, and the command prints them. If they are three or more, and a shard has
no reachable leader, the call fails with their names.

## Test

`crates/tiermem-verify/tests/scenarios/tenants.rs`: `revocation_fails_while_unreached_nodes_can_serve_a_shard`.

## Cost

The call also fails if those nodes are down instead of cut off.

## Alternatives and limits

The cut-off nodes still accept the token. A lease on the token table would end that, but would stop all data calls while the
control group is down, which the guarantees rule out.
