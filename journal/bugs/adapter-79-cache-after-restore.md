# ADAPTER-79: a worker that outlived a restore made a thread unreadable

Found by a model tester.

## Symptom

A worker appended behind a gap in a log. If another worker had appended first, it returned the discarded messages.

## Cause

A cached log was valid if its record was unchanged, but it can have the items of later checkpoints.

## Fix

Each cached log names an object that is no older than its items: the newest one read, or the record last committed.
If one is newer than the cached record, each read and commit that uses the cache also checks the version of the newest.

## Test

In `python/tests/test_langgraph_recovery.py`, seen to fail without the fix:
`test_run_after_a_restore_uses_no_lost_item`, `test_put_after_a_restore_uses_no_lost_item`.

## Cost

At most one more description in a read, and one more condition for each cached record that a commit uses.

## Rejected alternatives

A first attempt tracked only the objects that were read. The tests failed for items that the worker had written itself.
