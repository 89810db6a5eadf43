# ADAPTER-4: the answer of a deleted run overrode the next one

Found by a model tester.

## Symptom

After `delete_for_runs`, its "approve" won over the next run's "reject".

## Cause

A run stores its first writes on the checkpoint of the previous run, and writes had no run ID.

## Fix

Each run has its own numbered object for a task, with its run digest and tag. Deleting it restores the earlier
interrupt. The lists of answers share a log, so that they stay linear. Writes of formats 1 and 2 and migrated
ones never had a run ID, and go only with their checkpoint.

## Test

In `python/tests/test_langgraph_runs.py`: `test_deletion_of_a_run_restores_the_interrupt_that_it_answered`,
`test_answers_of_many_runs_grow_linearly`.

## Cost

A second call of `put_writes` for a task takes a refused commit and two or three reads.
