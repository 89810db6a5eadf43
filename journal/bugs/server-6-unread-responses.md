# SERVER-6: unread responses were not counted

Found by a model tester.

## Symptom

487 unread downloads of 4 MiB took over 2 GiB.

## Cause

A read released its permit before its response was sent, and HTTP/2 kept the bytes without a timeout.

## Fix

The bytes own a permit of `response_memory` until they are written, and a download holds 2 MiB more. A read is refused if its
tenant has no room. The body is passed on in chunks of 64 KiB, so that the task of the stream sees the progress, and resets a
stream that is unread for 60 s or falls under the rule of SERVER-4.

## Test

`crates/tiermem-server/src/tests/slow_clients.rs`: `unread_responses_are_charged_and_end_on_a_saturated_node`.

## Cost

One tenant has 128 to 192 concurrent downloads above 4 MiB at a node. A refusal follows the fetch, which is then wasted. A
plain gRPC client sees the end of an unread download as a reset.

## Alternatives and limits

With the fix, the script peaked at 470 MiB, and at 960 MiB with `--unary` (one run each, debug build). Unary responses up to
4 KiB and the encoder buffer of an idle pipeline are not counted.

The first version looked the admission control up once for each stream. A pipeline that was opened before its node had joined
then failed every read above 4 KiB, which the chaos test showed. `pipeline_that_precedes_the_cluster_serves_large_reads` covers it.
