# A model tester on the confirmation of large streams (b62d2ec8, tested at edc3b276)

## API-17 | promise | After a split, a forwarded stream of over 64 MiB with a condition on absence fails with an unknown outcome if it needs a confirmation and the new shard has another leader. A regression.

**Promise.** Any node forwards any request (A11, CL2), and nodes join and shards split while clients work (M2). `propose_following_split` exists so that such a stream survives a split, and the journal
rejects a design because it would fail an upload whose condition holds. Here the condition holds, the client is alive, no node fails, and the receiving node still leads its shard. The error is honest: nothing is stored.

**Trigger.** A client that cannot reach the leader streams 72 MiB with `if_version=0` to a group that was deleted before the upload. During the upload the group moves to a child shard, and the balancer gives the child another leader.
The forwarder knows that leader, which any other forwarded call to the child achieves. After about 0.2 s the client gets `OutcomeUnknownError` ("lost the leadership before it replied"). Seen from Python and the command line.

**Cause.** The waiter is in the memory of the node that received the stream, but the forwarder routes each confirmation by its group (`crates/tiermem-node/src/data/commit/confirmation.rs:100`), so it goes to the leader of the child.
That node has no waiter and answers version 0. After `STALL_THRESHOLD`, `check_route` of the forwarder ends the stream.

**Earlier builds.** A regression. On the build before the change, 24 of 24 such uploads succeeded, 12 of them forwarded, and the script passes.

**Fix to try.** Let the forwarder register (group, `confirmation_id`) with the connection of its running attempt, and send confirmations there. While confirmations are answered, do not end the attempt because the leader of the group differs.

Script: splits/forwarded_large_stream_is_not_confirmed_after_split (deterministic)

## CLIENT-36 | promise | On a link of about 2 Mbit/s, a stream of over 64 MiB that needs a confirmation times out with an unknown outcome if the client has another upload to that node. A regression.

**Promise.** CL3: for a large value, the timeout limits the time without progress. The connection moves data all the time, and the other upload succeeds.

**Trigger.** A client streams 90 MiB with `if_version=0` to a group that was deleted before the upload. Near its end the link drops to 1.5 Mbit/s, and the same client starts a second upload in that namespace.
The first one fails 10.0 s after the end of its file, in 3 of 3 runs. Without the deletion it succeeds after 5.5 s. With one other upload, that time rose from 1.0 to 2.7 s at 8 Mbit/s, and from 3.4 s to the timeout at 2 Mbit/s.
With 4 others at 4 Mbit/s, it rose from 4.8 to 9.7 s. With 2 others at 4 Mbit/s and repeated deletions, the call timed out too.

**Cause.** The polls are serial, and share the connection of the uploads, so each one presumably waits behind its buffered data. The first poll arrives with `End` and can precede the refusal, the second gets the version, and the third confirms.
The threefold times fit that. All of them must fit into one timeout, because none counts as progress (`crates/tiermem-client/src/late_commits.rs:187`).

**Earlier builds.** A regression. The build before the change passes in 2 of 2 runs, after 5.5 and 5.6 s.

**Fix to try.** Record progress of the upload when a poll returns a new version, which happens at most four times, and at the first answered poll. Or send the polls on another connection.

Script: clients/confirmation_times_out_behind_other_upload (deterministic)

## The changed tests

None is weaker. `stream_has_an_observed_version` had required the bug, and now also checks `confirmation_id`. The Python test lost only its expected-failure mark. The mock skips only unary commits with a `confirmation_id`.
`late_large_stream_restores_deleted_data.py` fails on the build before the change, and passes with and without `--control` after it. From reading: no new test covers a split, the timeout of 60 s, or a delayed poll.
At edc3b276, the row of ADAPTER-135 in README.md still named streams of over 64 MiB, and bugs.toml lacked that script. Both are corrected at aa272c1d.

## What held

No loss, wrong answer or leak was found.

| Run | Count | Result |
|---|---|---|
| Workers stopped while `End` was delayed, followed by a deletion of the group, the namespace or the object. Python, asynchronous Python, TypeScript and the command line, direct and forwarded, with TLS, namespace tokens and both quotas set. | 16, and 4 without a deletion | None was applied while its worker was stopped; before the change, all 16 were. 4 resumed workers succeeded. The 12 that were killed, revoked or resumed after 65 s had no effect. |
| Resources after those | 1 cluster | The admission gauges and the NVMe bytes returned to 0, and a marker in the uploads was in no file after `erase`. |
| Uploads of 63 to 80 MiB beside 33,000 deletions in their groups, from the same four clients, direct and forwarded | 75 | All succeeded, with the expected content. |
| The same with 2 kills, 3 SIGTERMs, 3 pauses and 4 splits | 62 | 61 succeeded. One got the documented `UnavailableError` after a leader change, without effect. No panic. |
| Direct uploads whose group moved to a child with another leader | 6 | All succeeded. |
| Nodes of 95fe88a6, mixed nodes, an upload across `upgrade finalize`, and old clients after it, each with a deletion during the upload | 29 | All succeeded. |
| A TTL of 6 s, with a confirmation that was 10 s late | 1 | The group lived 6.05 s after its worker resumed. |

A token that is revoked during the wait gives `OutcomeUnknownError` after the whole timeout, and not `PermissionDeniedError`, because the polls ignore errors.

## Leads

- After a split, a direct client should also end its attempt if the confirmations take over 200 ms (`check_route`), so API-17 may need only latency and no forwarder. It was not run, because the kernel lacks `netem`.
- A waiting stream keeps its quota reservation, so a hung worker may cause `QUOTA_EXCEEDED` for up to 60 s. No run reached a quota or a full tier.
- A node that shuts down gracefully accepts no new call, and thus no poll, while its streams continue.
- It was not established whether the timeout of 60 s or a closed connection freed the streams of the stopped workers.
- Not run: streams with search fields or appends, and the delayed fourth confirmation, which is a documented remainder.
