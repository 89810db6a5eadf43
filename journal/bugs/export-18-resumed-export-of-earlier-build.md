# EXPORT-18: a resumed export of 86a5a7f lacked namespace overrides

Found by a model tester, as a regression of the fix of EXPORT-16. The new command line resumed an export of the old one before the upgrade
of the nodes. The manifest had no TTL or pin for the namespaces with kept groups.

## Cause

Nodes of 86a5a7f report an empty source ID, which matched the old manifest. Its empty `overrides` then counted as those of the first run.

## Fix

The stored source ID has a suffix, so such a resume is refused, as the upgrade step in the changelog says.

## Test

`export_does_not_resume_from_a_manifest_of_an_earlier_build` in `crates/tiermem/tests/cluster/transfer.rs`.
