# ACCESS-11: an operator call answered `UNAVAILABLE` and was applied

Found by a model tester.

## Symptom

With three nodes paused, `UpdatePolicy` reported no effect, and the value was in force afterwards.

## Cause

A call to the control leader without an answer, and a failed broadcast after the commit, were both `Unavailable`.

## Fix

`run_change` turns that error into `OutcomeUnknown` for the operator calls that commit in the control group. The refresh before it
still fails with `Unavailable`.

## Test

`crates/tiermem-server/src/tests/late_attempts.rs`: `change_without_an_answer_has_an_unknown_outcome`.

## Cost

Some calls that were never sent report an unknown outcome.
