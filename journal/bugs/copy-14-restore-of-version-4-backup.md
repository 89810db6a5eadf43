# COPY-14: a cluster restored from a version 4 backup accepted the nodes of its source

Found by a model tester.

## Symptom

Two old nodes with 86a5a7f returned beside the restored cluster, and 11 of 60 reads returned their values.

## Cause

The restored cluster had the version of its backup. Below version 5, it accepts messages without a restore ID, for rolling upgrades.

## Fix

A restore starts at version 5 if all its nodes support it, as `init` does.

## Test

`restore_of_a_version_4_backup_activates_version_5` in `crates/tiermem/tests/cluster/formats/mod.rs`, and the script
`released_nodes_serve_in_restored_cluster.py`.

## Cost

Such a cluster cannot roll back to 86a5a7f, which cannot restore its backups either.

## A cluster that 86a5a7f has restored

It stays at version 4 until `upgrade finalize`. With `RESTORE_WITH_RELEASE=1`, the script showed that its upgraded nodes accepted two old
ones, and stayed degraded. An upgraded node now drops the messages of a peer without a restore ID until it has fetched the map of that peer,
which has the ID in every build. It does the same before it learns an address. That costs one call for each such peer and boot.
`sender_without_a_restore_id_needs_a_check_after_each_change_of_its_build` tests the rule; only the script tests the calls.

A node that still runs 86a5a7f has no check, and its address stays trusted until it has been upgraded.

Nodes of 86a5a7f can no longer connect, so the code for a mixed cluster and its unit test are [deleted](../design/cluster-versions.md#builds-of-version-4).
