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

Such a cluster cannot roll back to 86a5a7f, which cannot restore its backups either. A cluster that 86a5a7f has restored is protected
only after `upgrade finalize`.
