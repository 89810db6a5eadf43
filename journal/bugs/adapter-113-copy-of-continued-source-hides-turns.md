# ADAPTER-113: a repeated copy of a continued source hid turns of the target

Found by a model tester.

## Symptom

After a copy, a turn in the target and a turn in the source, a second copy removed the first of those turns from the state of the target.

## Cause

The greater rank became the latest. Only delta and transcript channels were checked for divergence.

## Fix

The copy raises `ConflictError` before any commit if both threads have continued, in any checkpoint namespace.

## Test

`test_repeated_copy_hides_no_turn_of_the_target` in `python/tests/test_langgraph_copies.py`, seen to fail without the fix.

## Cost

Nothing stored says whether a checkpoint was copied. A target therefore counts as continued if the source has pruned the latest checkpoint
of the target and its child, or never had it. Such a copy is refused too: copy before the prune, or delete the target first.
