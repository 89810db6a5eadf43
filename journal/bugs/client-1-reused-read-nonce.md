# CLIENT-1: a reused read nonce yields a stale read

**Found by** two model testers. Forked Python workers read a value from before an acknowledged commit, from a leader
that had been paused and partitioned.

**Cause.** A client sent a nonce to the leader and to three voters, and the leader took their reports of it as a quorum.
That is sound only if the nonce was drawn after the read began. Forked workers inherit the thread-local generator, so
they drew equal nonces, and the reports for one worker's read confirmed another's.

**Fix.** The leader ignores nonces, and confirms each read with a round of heartbeats. Clients send none. The fields stay
in `pipeline.proto`, and `voter_ids` is always empty, so an older client sends none either.

**Rejected.** Drawing from the operating system fixes our client alone. Dropping the reports once a read has used them
is not enough either: the first read with that nonce may never have arrived, or the reports may wait in the socket of a
paused leader. A node cannot tell when a client drew a number.

**Cost.** One more network hop for reads of shards below 500 reads a second. [preferred-quorum.md](../design/preferred-quorum.md)
measured 2.2 instead of 1.8 TCP exchanges for the median recall on separate machines.

**Tests.** `test_reused_nonce_does_not_confirm_a_read` fails on 86a5a7f. The golden script `read_nonce` and the planted bug
`ignored-read-nonce` went with the mechanism; the scenario of the latter now catches `unconfirmed-read`.
