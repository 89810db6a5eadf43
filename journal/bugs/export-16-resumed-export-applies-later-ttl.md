# EXPORT-16: a resumed export applied a later TTL to earlier groups

Found by a model tester. An export was interrupted. Its first group then got the TTL `never`, and the namespace a TTL. After the resumed
export and an import, that group expired.

## Cause

The manifest had the namespace overrides of the last run, and the data files had groups of earlier runs.

## Fix

The incomplete manifest stores the overrides, and a namespace with kept groups keeps them. Each resume and the end of the export adopt a
TTL that has become longer. That costs one call for each namespace with a TTL. A TTL that is raised and lowered again within one run is not
seen.

## Test

`resumed_export_never_shortens_the_ttl_of_a_group` in `crates/tiermem/tests/cluster/transfer.rs`.
