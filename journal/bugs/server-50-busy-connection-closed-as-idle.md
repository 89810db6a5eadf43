# SERVER-50: a connection that carried only Raft messages was closed as idle

**Cause.** Only the frames of the queue counted as use of a connection. A sender writes a message to the socket itself while nothing is queued,
so the connection of the appends looked idle, and was closed after 120 s. The next append then waited for a new connection and its TLS handshake.
It was found by reading; its effect on a latency was not measured.

**Fix.** The writer of the connection records each frame other than a ping.

**Test.** `connection_that_carries_only_messages_is_not_closed_as_idle`
