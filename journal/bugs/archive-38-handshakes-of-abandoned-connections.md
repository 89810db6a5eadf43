# ARCHIVE-38: a starved archive service made only the handshakes of abandoned connections

**Found by** a model tester, with TLS at a load average of 190. After a restart of all nodes, the bundled service answered almost no request for over four minutes,
and logged 27,512 failed handshakes. No data was lost.

**Cause.** The service made its handshakes in arrival order. Once that queue was longer than the timeout of 5 s, each client had left before its turn, and had opened further connections.

**Fix.** The service starts with the newest connection. A served client keeps its connection, so the load falls.

These are the clients that got a response between 10 s and 40 s, in one run each of a debug build:

| Share of the time in which the service runs; clients | Arrival order | Skipping closed sockets | Newest first | Both |
|---|---|---|---|---|
| 2%; 200 | 0 | 21 | 38 | 32 |
| 3%; 300 | 0 | 33 | 88 | 101 |
| 5%; 500 | 0 | 17 | 147 | 123 |

Skipping added nothing, and was dropped. With 2% and 600 clients, even the fix served only 36 in 80 s; `accept` alone probably takes most of that CPU time.

**Test.** `tiers/starved_archive_serves_only_abandoned_connections` was seen to fail without the fix.
With 3% of a CPU, the cluster of [the closing check](../design/closing-check.md#findings) still stayed unhealthy for over 150 s. That remainder is open as ARCHIVE-39.

**Cost.** Under overload, the oldest connections wait longest. The listeners of the nodes keep the arrival order.
