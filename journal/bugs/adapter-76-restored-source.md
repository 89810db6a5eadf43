# ADAPTER-76: a rerun kept the discarded item of a restored source

Found by a model tester.

## Symptom

After a restore of the source, the rerun exited with 0, and tiermem kept the later, discarded value.

## Cause

Only the update times were compared, and the entry then recorded content that had not been copied.

## Fix

If the copy is unchanged and the source's item is older, the decision waits until the runs are linked. The same source
replaces the item. One that has only the location or only the content in common gets a failure. For any other, the later
update wins and keeps its entry. Threads already followed their source.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_rerun_follows_a_restore_of_the_source`, `test_older_item_of_an_unproven_source_is_a_failure` (both backends),
`test_older_item_of_another_source_leaves_the_entry`. Added afterwards: `test_refresh_during_the_copy_of_an_older_item_is_a_failure`.

## Cost

Such a store namespace is read twice. The source of the script has no other item, so its result is the failure.

## Rejected alternatives

Trusting the location alone lets another database at the same path overwrite newer items.
