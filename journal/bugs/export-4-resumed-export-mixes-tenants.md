# EXPORT-4: a resumed export had the data of a deleted tenant

Found by a model tester.

## Symptom

An export was killed, and its tenant deleted and created again. The repeated command succeeded with groups of the old tenant.

## Cause

The manifest had only the name of the tenant.

## Fix

A page of `ListGroups` has a `source_id` from the cluster ID, the restore ID and the incarnation. An incomplete manifest stores
it, and the export compares it when it resumes and before it completes. A complete export is unchanged.

## Test

`interrupted_export_does_not_resume_for_the_next_tenant` in `crates/tiermem/tests/cluster/transfer.rs`.

## Cost

An interrupted export of the previous release cannot be resumed.

## Alternatives and limits

The routing could carry the ID, but a node with an old map would answer with that of the deleted tenant.
