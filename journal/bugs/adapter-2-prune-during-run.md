# ADAPTER-2: a prune during a run emptied the conversation

Found by a model tester.

## Symptom

A run whose checkpoint was deleted stored an empty delta channel, or failed with a transcript channel.

## Cause

A checkpoint holds neither the delta history nor the transcript, and the deletion had removed both.

## Fix

A run keeps what it has read and written of both. If its parent is gone, the same commit stores a hidden
ancestor with the history, and the transcript under a new ID. If the history is unknown, the put is refused.
The first `get_tuple` of a run also reads them, and retries after a concurrent deletion.

## Test

In `python/tests/test_langgraph_runs.py`: `test_run_stores_its_state_after_the_deletion_of_its_parent`,
`test_run_starts_during_the_deletion_of_its_parent`.

## Cost

The memory of that serialized history while the run lasts.
