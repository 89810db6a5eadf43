# ACCESS-10: a late attempt of `policy set` undid a later change

Found by a model tester.

## Symptom

Both commands succeeded, and the earlier value was in force. A retried `token create` left a second token.

## Cause

The client retried these calls without an ID.

## Fix

`PutTenant`, `CreateToken`, `UpdatePolicy` and `SetTimeScale` carry a request ID. From cluster version 5, the map has the last 128
applied IDs and a floor for the older ones. The client draws the secret of a token, so all attempts return the same one.

## Test

`crates/tiermem-server/src/tests/late_attempts.rs`: `attempts_with_one_request_id_apply_once`; and `evicted_request_is_refused`.

## Cost

Up to 2.5 KB in the cluster map.

## Alternatives and limits

The ID is gRPC metadata, because a new field would break Rust programs that construct these requests.
