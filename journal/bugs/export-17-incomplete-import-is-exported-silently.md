# EXPORT-17: a half-imported group was exported without a warning

Found by a model tester. A quota stopped an import within a group. The export of that tenant had 8,000 of 40,000 records, and printed no
warning.

## Cause

The export copied the marker of the import like any other object.

## Fix

It names each group with such a marker in a warning. The exit code stays 0, because the export is an exact copy.

## Test

`export_names_a_group_whose_import_is_incomplete` in `crates/tiermem/tests/cluster/transfer.rs`.
