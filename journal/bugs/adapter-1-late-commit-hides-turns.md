# ADAPTER-1: a late commit hid later turns

Found by a model tester.

## Symptom

The last commit of a dead worker arrived after two acknowledged turns, and became the latest state.

## Cause

The pointer was overwritten without a condition.

## Fix

Each commit is conditional on the fence of the thread, which the first commit of each run rewrites. A move of
the pointer is also conditional on its version. Late pending writes, a late `delete_thread` and a late
`clear_session` had the same defect, and are conditional too.

## Test

In `python/tests/test_langgraph_runs.py`: `test_delayed_commit_of_a_dead_run_changes_no_later_turn`,
`test_delayed_deletion_deletes_no_later_data`.

## Cost

Format 3. The other commits of a run wait for its first one. 100 turns still take 900 commits and 100 reads.
Overlapping runs conflict more: 100 at once on one thread took 3 to 6 s instead of under 1 s, with a debug
build on a loaded machine. A deletion needs a read.

## Rejected attempts

A sequence number for the whole thread was rejected on paper, because parallel subgraphs would all conflict.
Without the wait, the first two commits of a run often conflicted, and a test that counts reads failed
intermittently.
