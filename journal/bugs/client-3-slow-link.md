# CLIENT-3: a large read never completes on a slow link

**Found by** a model tester. At 10 Mbit/s, a read of 3 MB started again until its timeout.

**Cause.** The probe of a stalled call waits behind its data. After 500 ms without a complete message, the client took the
connection for dead.

**Fix.** Each received frame counts as activity. An upload receives no frames, so each connection that silence ends also doubles
the limit, up to 8 s, for five minutes.

**Cost.** After repeated silences, a dead connection to a live node is replaced after up to 8 s. A failover is not affected, since
other replicas report the new leader.

**Test.** `large_messages_pass_a_slow_link`.
