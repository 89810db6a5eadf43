# ACCESS-8: cursors showed the tags and group names of a deleted tenant

Found by a model tester.

## Symptom

A re-created tenant listed its empty namespace, and got cursors with the old names.

## Cause

A listing stopped after 10,000 deleted rows, with the last one as its cursor.

## Fix

The node continues from a cursor whose group or tag does not exist, and yields between the steps. This covers all three kinds of
listing.

## Test

`crates/tiermem-verify/tests/scenarios/tenants.rs`: `cursor_names_no_tag_of_a_deleted_group`.

## Cost

One call reads all deleted rows up to the next live one.
