# SERVER-7: forwarded streams were not counted

Found by a model tester.

## Symptom

20 uploads or 103 unread downloads through a follower took over 1 GiB.

## Cause

Each upload kept up to 64 MiB for a retry, and each download had a window of 8 MiB.

## Fix

A forwarded upload takes 4 MiB of `call_memory`, and keeps further parts only while it gets `stream_buffers`. A forwarded
download has a window of 1 MiB, and is charged like a local one.

## Test

`crates/tiermem-server/src/tests/slow_clients.rs`: `idle_uploads_leave_room_on_a_saturated_node` and
`unread_responses_are_charged_and_end_on_a_saturated_node`.

## Cost

One tenant has 96 concurrent forwarded uploads at a node. Without buffers, one that is interrupted after 4 MiB is
`Unavailable` and is not repeated by the node. A forwarded download moves at most 1 MiB in each round trip.
