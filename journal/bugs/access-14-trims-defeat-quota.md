# ACCESS-14: trims defeated the quota of bytes

Found by a model tester.

## Symptom

A tenant with a quota of 1 MiB stored 100 MiB.

## Cause

A trimmed record stopped counting, although its payload stays while it has a remaining record.

## Fix

A group counts with the larger of its logical bytes and its payload bytes. No row changes.

## Test

`crates/tiermem-verify/tests/scenarios/tenants.rs`: `trimmed_records_count_while_they_are_stored`.

## Cost

A trimmed trace counts up to 256 KiB more.
