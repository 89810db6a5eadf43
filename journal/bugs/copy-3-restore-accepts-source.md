# COPY-3: a clone or a restored cluster and its source accepted each other

Found by a model tester.

## Symptom

A node of the source adopted the map of a clone at one of its seeds. A directory from before a restore served old values in the
restored cluster.

## Cause

A restore keeps the cluster ID and the node IDs, and starts with an empty lineage and no starts. No message named the restore.

## Fix

Raft batches, calls and address reports end with the restore ID, and a mismatch is refused. A node adopts no map of another restore.
If the refused node has the address of a member, the status shows `foreign_node`.

## Test

In `crates/tiermem-verify/tests/scenarios/cluster_copies/identities.rs`: `restored_cluster_refuses_a_directory_of_its_source` and
`node_without_a_control_leader_does_not_follow_a_clone_at_its_seed`.

## Cost

Up to 10 bytes in each message of a restored cluster. Below cluster version 5, such a cluster accepts a message without the ID,
because its sender may be a member with the previous build.

## Failed attempts

An `Extension` with the field name added 14 bytes to every message of every cluster. That failed the scenarios with a link of 80 kB/s.
