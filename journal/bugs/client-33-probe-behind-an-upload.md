# CLIENT-33: on a slow link, a probe behind an upload ended its connection

Found by a model tester.

## Cause

Only received frames, and request bytes beyond the first 1.25 MiB, counted as activity of a connection. A probe waited behind the earlier bytes in the send queue, so the client replaced the connection and began the upload again.
A lost packet of a download hides the later ones in the same way.

## Fix

While a probe waits, the client reads `TCP_INFO` every 100 ms (`socket_monitor.rs`). The connection is active if the peer acknowledges packets of a send queue of at least 16 KiB, or if data arrives, also out of order.
That is no progress of a call, so the timeout of a call is unchanged.

## Test

`probe_waits_while_the_peer_acknowledges_an_upload` in `tiermem-client`.

## Cost

One uncontended lock for each read and write of a socket. During an upload, a paused node is detected only after its receive buffer has filled.

## Limits

It needs Linux with glibc. Elsewhere, and for bytes in the buffer of a proxy, only the doubling of the probe's timeout helps.
