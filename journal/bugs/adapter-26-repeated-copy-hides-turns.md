# ADAPTER-26: a repeated copy hid later turns

Found by a model tester.

## Symptom

A retried `copy_thread` set the copy back to the state of its source.

## Cause

It overwrote the pointers and the objects of the target.

## Fix

It adds only what the target lacks, conditionally, and the greater rank stays the latest. It refuses threads
that have both continued a delta channel, because each would replay the writes of the other.

## Test

In `python/tests/test_langgraph_runs.py`: `test_repeated_copy_keeps_later_turns`,
`test_copy_merges_no_diverged_delta_channels`.

## Cost

It reads the target. A later answer to an interrupt in the source may not replace the earlier one in the copy.
