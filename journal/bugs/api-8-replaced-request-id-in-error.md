# API-8: an unknown outcome named a replaced request ID

Found by a model tester.

## Symptom

A gRPC client sent `new_request_id`, got `OUTCOME_UNKNOWN`, retried with the ID of the error, and appended twice. The fix of API-4
caused this.

## Cause

`commit_stream` attached the ID of the header to the error.

## Fix

It attaches the latest ID of the stream, also when it forwards.

## Test

`unknown_outcome_has_the_new_request_id` in `crates/tiermem-server/src/tests/request_age.rs`.

## Cost

One allocation for each stream.
