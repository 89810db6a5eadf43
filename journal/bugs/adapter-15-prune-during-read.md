# ADAPTER-15: a read beside a prune returned empty channels

Found by a model tester.

## Symptom

`get_state_history` gave states without messages.

## Cause

A deleted checkpoint or ancestor ended the history silently.

## Fix

Both raise `ConflictError`. A prune also kept ancestors for one delta channel that had lost the history of
another; those are now hidden. A history that ends early in a record of an earlier format is still returned,
because the thread has continued from it.

## Test

In `python/tests/test_langgraph_runs.py`: `test_read_of_a_pruned_history_is_an_error`,
`test_prune_lists_no_ancestor_with_a_partial_history`.

## Cost

`InMemorySaver` returns an empty history for an absent checkpoint, so the random comparison with it now
requires the error in that case.
