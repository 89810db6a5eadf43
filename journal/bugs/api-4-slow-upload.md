# API-4: an upload of over 15 minutes failed at its end

Found by a model tester.

## Symptom

All data was sent, and the request ID had expired.

## Cause

The ID was issued before the first byte, and checked after the last.

## Fix

A stream can replace its ID with the part `new_request_id`. The client sends it before `End` if it has issued the ID itself, no
attempt can have been applied, and a tenth of the window has passed. For a stream without an ID, the node issues one at `End`.

## Test

`crates/tiermem-server/src/tests/request_age.rs`: `upload_that_cannot_be_replayed_outlives_its_first_id`.

## Cost

It needs cluster version 5, which the routing announces with the window.

## Alternatives and limits

A field in `End` was rejected: an older node would ignore it and apply the first ID, so a retry would apply the commit again. An
ID that the caller supplies still expires.
