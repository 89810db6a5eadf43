# ADAPTER-111: a repeated copy showed an answered interrupt

Found by a model tester.

## Symptom

The target showed the first interrupt of a node, but a resume answered the second.

## Cause

Since the fix of ADAPTER-26, a copy merged pending writes by key. It added the answer of the source, and kept the interrupt of the target.

## Fix

If only the source has continued, its writes replace those of the target. If both have, the copy raises `ConflictError` before any commit.
A write that the other thread lacks counts as a continuation, and so do answers that are no prefix of those of the other.

## Test

`test_repeated_copy_shows_the_interrupt_that_a_resume_answers` in `python/tests/test_langgraph_copies.py`, seen to fail without the fix.
One case of `test_copy_adds_no_pending_write_to_a_delta_history`, with different answers in both threads, now expects the error.

## Cost

A copy to an existing thread compares the writes of all shared checkpoints, and deserializes answers that differ. It is refused if its
serializer cannot read them.
