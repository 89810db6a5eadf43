# ADAPTER-43: a subgraph wrote a deleted conversation into the new thread

Found by a model tester.

## Symptom

Two runs shared a `RunControl`. The thread was deleted between their starts, and then the first entered a subgraph.

## Cause

A subgraph found the writer of its parent by `control` and thread, so it got the incarnation of the newer run.

## Fix

It finds the parent run through the task that calls it. It uses `control` only if that run has no context.

## Test

`test_subgraph_of_an_old_run_is_fenced_with_a_shared_run_control`. Its case `timeout` also passed without the fix.

## Cost

The saver relies on `__pregel_call` in the config of a node.
