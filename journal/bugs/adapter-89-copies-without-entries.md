# ADAPTER-89: a rerun silently kept deleted data that a release had copied

Found by a model tester.

## Symptom

86a5a7f migrated, and the source deleted a thread. Reruns exited with 0, kept its copy and did not name it.

## Cause

Only entries of the ledger were compared with the source, and that release wrote none.

## Fix

That release recorded no source, and several may share a namespace, so a deletion could lose data. Each rerun names the
threads with an import marker that have no entry and that the source lacks. Items have no marker; they are named once a run
has found an item of this source without an entry. The object `u/LOCATION` of the ledger keeps that fact across interruptions.
The first complete run after it exits with 1, and later ones warn. If the source has none of those items left, nothing
distinguishes them from the application's own, and they are not named.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_copy_without_an_entry_that_the_source_lacks_is_named` (both backends). `test_native_data_is_not_named` is the control.

## Cost

Each run lists the threads, and reads one object of each that neither the source nor the ledger has. Items that the
application has put, and copies from another source, can be named too.

## Rejected alternatives

With a failure in every rerun, a namespace that has items of the application could never be migrated successfully.
