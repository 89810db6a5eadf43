# ADAPTER-77: a repeated `delete_for_runs` left the values of the run

Found by a model tester.

## Symptom

After an interruption between two commits, the repeated call succeeded, but values and list items of the run stayed.

## Cause

It acted only if a record or a write of the run existed, and those are deleted first.

## Fix

It also acts if the thread has the tag of the run, which is deleted last, or a fence but no tags. The obsolete tags
now come from the stored ones. Over a quota, a thread of format 1 can get neither, so a deletion of several commits is refused.

## Test

In `python/tests/test_langgraph_recovery.py`, seen to fail without the fix:
`test_repeated_deletion_of_a_run_leaves_none_of_its_data`, which interrupts after each commit.
Added afterwards: `test_deletion_that_could_not_be_resumed_is_refused`.

## Cost

The reads also list the tags of the thread. A pruned thread of format 1 is read whole by each call until it has tags.
