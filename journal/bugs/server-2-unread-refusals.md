# SERVER-2: a client without a token exhausted the memory of a node

Found by a model tester.

## Symptom

900,000 calls whose refusals were not read took 1 GiB.

## Cause

HTTP/2 keeps receiving while its writes are blocked, and the number of streams had no limit.

## Fix

`ClientSocket` stops reading a connection without an authenticated call while its writes are blocked, and closes it after 3
s. Any other connection is closed after 60 s of blocked writes. A connection has at most 16,384 streams.

## Test

`crates/tiermem-server/src/tests/slow_clients.rs`: `connection_that_does_not_read_its_refusals_is_closed`.

## Cost

Further streams of one connection wait in the client.

## Alternatives and limits

The stream limit alone would allow about 18 MB for each connection. Closing after a number of refusals would hit proxies that
share a connection among tokens. The HTTP/2 state and the receive windows of authenticated connections are bounded for each
connection, but not counted for the node.
