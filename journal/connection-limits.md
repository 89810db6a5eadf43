# Connection limits

## Problem

More client connections than file descriptors made every node exit: tonic ends its accept loop at `EMFILE`.
Ignoring that error is not enough, because the index and the log then fail to open their files.

## Options

| Option | Assessment |
|---|---|
| Stop accepting at a limit | Idle sockets lock out new clients and operators. |
| Close connections after an idle timeout | Adds reconnections while descriptors are plentiful, and does not bound a burst. |
| Evict idle connections only at the limit | Chosen, for all four listeners. |

Connections that never authenticated go first, then the least recently used. A connection is safe for 1 s
after its start or its last call, because a burst of new clients would otherwise evict each other's handshakes.
One scan evicts a 64th of the limit, so no ordered list has to be updated on the data path.

The pipeline stream of a client stays open while idle, so its calls count, not the stream. Data calls may keep
only 15 of 16 connections active. That leaves a connection to evict, and lets the node refuse with a gRPC error
that names the limit, instead of a reset.

A node reserves three quarters of its descriptors, and at most 16,384, for files, peers, forwarding and the
archive. A limit of 65,536 therefore admits 49,152 clients. If the index or the log still finds no descriptor for
a write, the error is classified like a full disk, which is retried.

An idle HTTP/2 connection without TLS or an open stream takes 34 KiB of resident memory, measured over 3,000
connections to a debug build. That extrapolates to 1.3 GiB for 40,000 clients, so a node admits at most 65,536.
