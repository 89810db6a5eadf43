# EXPORT-8: `import` put the exported TTL on a group that another client had changed

Found by a model tester.

## Symptom

The import replaced the TTL of the other client, and its acknowledged commit expired.

## Cause

The import set targets and TTLs without a condition.

## Fix

`SetOverrides` has `if_version`, which the import sets to the version of its last page. From cluster version 5, applying the entry
checks it. Before that, the leader checks it directly before the proposal, which misses a commit in flight.

## Test

`import_sets_no_ttl_on_a_group_that_another_client_has_modified` in `crates/tiermem/tests/cluster/transfer.rs`.

The script required the import to run until `set_ttl` had returned. The import now stops at the commit, so the script requires it to
fail instead. Its check of the commit is unchanged.

## Cost

Rust code that constructs `SetOverridesRequest` with all its fields needs the new one.
