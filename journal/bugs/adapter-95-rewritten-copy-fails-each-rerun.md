# ADAPTER-95: a rewritten checkpoint of an earlier migration failed each rerun

Found by a model tester.

## Symptom

The source was unchanged, but each rerun failed. After the recommended `delete_thread`, a rerun copied the unredacted thread.

## Cause

With only a digest of the keys, each difference was attributed to the source, and the failure deleted the entry.

## Fix

A differing record that is older than the marker proves a change of the source, and fails as before. Otherwise the cause
is unknown: one run names the checkpoints, stores the full digest of the source, and fails. Later runs compare with that digest.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_rewritten_copy_with_a_digest_of_keys_fails_once` (both backends).
The script expected exit code 0 from the first rerun too. If that rerun names the checkpoint, it now requires 1 and exactly the warning and the error for that checkpoint. It also requires that the deleted thread stays deleted.

## Cost

One failed rerun, although the source may be unchanged.

## Rejected alternatives

Skipping the newer records silently would hide a rewrite in the source after a prune, or on both sides.
