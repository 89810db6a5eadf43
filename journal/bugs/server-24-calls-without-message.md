# SERVER-24: calls that never sent their message took gigabytes

Found by a model tester.

## Cause

A gRPC stream takes about 20 KB, and only pipeline streams were counted.

## Fix

Each other stream beyond two of its connection takes one unit of `call_streams`. While that is full, stalled streams end as they do for the other memory resources. Both stream resources shrink with the memory budget.

## Test

`further_calls_of_a_connection_are_bounded` in `tiermem-server`.

## Cost

A tenant with over 16,384 concurrent calls on a node, or 4,096 on the smallest, gets `UNAVAILABLE` for the others.

## Limits

A node that has not joined a cluster has no admission control, and counts no streams.
