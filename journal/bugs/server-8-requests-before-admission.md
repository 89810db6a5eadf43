# SERVER-8: messages were buffered and decoded before their admission

Found by a model tester.

## Symptom

45 concurrent commits of 60 MiB took over 1.5 GiB, and one with 32 million empty puts over 2 GiB.

## Cause

tonic receives and decodes a whole message before it calls the service.

## Fix

`RequestBody` charges `request_memory` at the length prefix, and counts the repeated fields of a message before the decoder
gets it.

## Test

`large_requests_are_admitted_and_counted_before_they_are_decoded` and `grpc/request_body/tests.rs` in `tiermem-server`.

## Cost

One more copy of a message that spans frames, except for the parts of an upload below 2 MiB. A refused message ends its
`Pipeline` stream.

## Alternatives and limits

Valid metadata still expanded; see SERVER-11.
