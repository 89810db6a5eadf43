# SERVER-5: streams without a header took all connections

Found by a model tester.

## Symptom

245 empty `CommitStream` calls kept other tenants out of a node with 1,024 open files.

## Cause

The wait for a request message had no timeout, and protected its connection from eviction.

## Fix

The wait for the first message of a data call, and within any message, ends after 60 s. At the connection limit, the rule of
SERVER-4 ends stalled streams after 3 s.

## Test

`only_an_idle_pipeline_without_memory_has_no_timeout` and `idle_uploads_leave_room_on_a_saturated_node` in `tiermem-server`.

## Cost

A client must send the header of an upload within 60 s.

## Alternatives and limits

Connections are not divided among tenants.
