# ADAPTER-98: a copy kept the values of a deleted run

Found by a model tester.

## Symptom

After an interrupted `delete_for_runs`, a `copy_thread` and a repeated deletion, the copy still had data of the run.

## Cause

The copy took all values and transcript entries, but only the tags of the remaining records. It also stored the data before
the tags, so a deletion did not find an interrupted copy.

## Fix

A copy omits what no record refers to, and stores the tags first.

## Test

In `python/tests/test_langgraph_recovery.py`, seen to fail without the fix:
`test_deletion_of_a_run_leaves_none_of_its_data_in_a_copy`, which interrupts either call after each commit, with values and transcripts.

## Cost

A copy decodes the chunks of the transcripts.

## Rejected alternatives

Copying the tags of the source would not cover a thread of format 1, which has none.
