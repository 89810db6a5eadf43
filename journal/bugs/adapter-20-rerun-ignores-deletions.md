# ADAPTER-20: a rerun ignored deletions

Found by a model tester.

## Symptom

It restored what was deleted in tiermem, and kept what was deleted in the source.

## Cause

Nothing recorded what had been copied.

## Fix

A ledger group holds digests of each copied thread and item. A deletion on one side stands if the other is
unchanged, and is a named failure otherwise. The migration deletes or replaces only if the location and the
remaining content both show the same source. What was deleted before the ledger existed is unknown to it.

## Test

In `python/tests/test_langgraph_migration_reruns.py`:
`test_rerun_applies_the_deletions_of_threads_on_both_sides`,
`test_rerun_applies_the_deletions_of_items_on_both_sides`,
`test_another_or_an_emptied_source_deletes_nothing`, `test_thread_of_another_source_is_not_replaced`.

## Cost

One small object for each thread and item, until the group is deleted.

## Rejected attempts

A first version took any matching entry of the location as proof. A second run on another database at the same
path would then have deleted the data of the first, so entries now name their run.
