# ADAPTER-32: a copy lost the order of its checkpoints

Found by a model tester.

## Symptom

The copy of a skewed thread of format 2 was listed by ID, and a rollback then hid turns. After a copy of an
interrupted subgraph, a worker with a slower clock ranked its turn before that subgraph.

## Cause

`copy_thread` copied neither `h/skew` nor `h/subgraph`.

## Fix

It copies the first, and stores the greater rank of both threads in the second.

## Test

`test_skewed_and_migrated_threads_of_format_2`, `test_turn_of_a_copy_follows_the_checkpoints_of_its_subgraph`.

## Cost

None.
