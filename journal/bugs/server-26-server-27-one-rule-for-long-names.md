# SERVER-26 and SERVER-27: the bound on long names refused too much and too little

Found by a model tester, in the fix of [SERVER-22](tester-8-space-fixes.md).

## Cause

The check looked only at the names of puts and appends. It refused overwrites and deletions with a marker, of any tenant, and missed empty commits and overrides, which create groups and namespaces.

## Fix

Above the limit of the index, the leader computes how many bytes of long keys a write adds, less those that it replaces or deletes (`key_growth.rs`). A write that adds none is admitted.
Any other uses an allowance of its tenant, a 64th of the limit, so the tenant that fills the index is refused and a neighbor is not. `status` shows the warning `index_memory`.

## Test

`test_long_names_are_refused_once_the_index_has_used_its_memory` and `each_tenant_has_its_own_allowance`. The script `long_names_exhaust_memory_of_replicas` now also checks the message, a minimum count and the default budget.

## Cost

Only above the limit: one lookup for each name of a commit with long keys, and a scan of up to about 8,000 rows for its range deletions.

## Limits

The allowances are in the memory of each leader, and start again with it. They therefore end for all tenants at twice the limit. A neighbor that adds over 2 MiB of long keys on a small node is refused too, as on a full tier.
