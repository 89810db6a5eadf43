# ADAPTER-9: replays and rollbacks were wrong under clock skew

Found by a model tester.

## Symptom

A replay wiped the memory of a subgraph, and a rollback selected an abandoned branch.

## Cause

Branches and checkpoint namespaces were ordered by IDs from different clocks.

## Fix

The rank of a checkpoint is an epoch and then its ID. A run whose IDs would be too small starts the next
epoch. Checkpoints of earlier formats have epoch 0, and keep their old order among themselves.

## Test

In `python/tests/test_langgraph_runs.py`: `test_replay_keeps_the_memory_of_a_subgraph_under_clock_skew`,
`test_random_turns_forks_and_deletions_under_clock_skew`.

## Cost

With a second epoch, which overlapping runs can also start, `list` reads all records of the namespace.

## Rejected attempts

The order of commits was rejected on paper: a subgraph can commit before the checkpoint of its parent.
