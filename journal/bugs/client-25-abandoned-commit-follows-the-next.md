# CLIENT-25: an append that had timed out followed the next one

**Found by** a model tester. The packets of one append were delayed beyond the timeout. TCP delivered them after the client's next append, and the trace read `start, second, first`.

**Cause.** Nothing ordered the calls of one client, so a node applied a commit that its caller had given up.

**Fix.** Each call of a commit, a namespace deletion or a change of overrides has a call ID. The Rust client records a call that ends with an unknown outcome or is dropped. Before its next write to that group or namespace,
it sends a commit with a false condition that names those calls. The shard stores a refusal for each, beside the results of the request IDs and with their expiry. A deliberate retry with the request ID is another call,
so it still applies at most once. The Python binding now drops a cancelled call at once, and not when its task runs next. It needs cluster version 7.

**Tests.** `late_commits` in the tests of `tiermem-client` and `tiermem-shard`, `test_late_attempts_are_refused_by_every_node` and `test_cancelled_write_is_refused_by_every_node`. `late-commits.test.ts` covers TypeScript.

**Cost.** Two bytes in each entry and one more lookup in a cached row. One more request after an abandoned call; while it fails, later commits to that group end with `UnavailableError`.
A namespace may span shards, so an abandoned write to it costs that request once for each group that the client writes, for an hour or until a retry with its ID succeeds.

**Rejected.** A refusal under the request ID itself needs no new format, but it would fail the documented retry whenever another task of the client has committed in between.

## After a fork

**Cause.** A child created a new Rust client, because a thread of the parent may hold any lock of the old one.

**Fix.** A hook before each `os.fork` copies the abandoned calls of all clients, and the new client starts with that copy. The test is `test_write_after_a_fork_cancels_an_abandoned_one`.

**Cost.** A fork takes time in proportion to the number of clients and abandoned calls. Parent and child may both cancel a call.

## No fix over HTTP

A request names neither its client nor the earlier requests of that client. An abandoned request that arrives late is therefore byte for byte the slow request of another client, which must be applied.
A closed connection does not help, because the network delays that too, and the order of request IDs would refuse independent clients. A header that names abandoned requests would protect only the callers
that send it, and those can already resolve the outcome with their request ID. The expected failure is `test_delayed_append_does_not_follow_the_next_one`.

Two executions show it. In the first, one caller sends A, gives it up, and sends B, and the network delivers B before A. In the second, two callers behind one proxy send A and B, and both wait. The nodes receive the same bytes at the same times
up to the reply to A. The second execution must apply A, so the first does too. These options were examined again, and fail for that reason:

| Option | Why not |
|---|---|
| Check for a closed connection before the proposal | The close can be delayed beyond that check, and a proxy need not pass it on. |
| Confirm with a round trip, such as `100 Continue` | The last message of that exchange can be delayed as well. |
| Refuse a request that arrives slowly | The node knows neither when its first byte was sent nor the timeout of the caller. |
| Require a deadline or a condition | It refuses every existing caller. A condition is available, and prevents the reordering. |
