# ADAPTER-135: the late first commit of a killed worker restored deleted data

**Found by** a model tester. A worker was partitioned and killed during its first write. Another wrote and deleted the session, thread or item, and the delayed commit then applied. All four adapters showed it.

**Cause.** The condition "version 0" holds again after a deletion.

**Fix.** The Rust client sends a commit with a condition on absence together with the latest version that it has seen of the group. Each shard has a Bloom filter of 65,536 cells with the versions of its deletions,
and refuses the attempt if its namespace, group or object may have been deleted after that version. The refusal is not recorded. A live client sends the commit again with the version in the refusal, so no caller sees a
change, and a false positive is harmless. No adapter has changed. It needs cluster version 7.

**Tests.** `condition_on_absence_is_refused_after_a_later_deletion`, `condition_on_absence_is_sent_again_with_the_version_of_the_refusal` and `test_late_attempts_are_refused_by_every_node`. `late-commits.test.ts` covers TypeScript.

**Cost.** Three rows are written for each deleted name, and up to 65,536 small rows stay in a shard. Once a shard has had many deletions, the first conditional commit to a group takes one more round trip to
the leader, without replication.

## Files and streams

A streamed commit with a condition on absence now reads up to 64 MiB of its source before its first attempt. If that is all, it is repeatable, and has an observed version. The test is
`stream_within_the_replay_limit_has_an_observed_version`. The client retained those bytes before too, but their upload now starts later.

## What remains

The shard cannot tell the attempt of a dead client from that of a live one, so its only defence is a refusal, which only a live client answers.

- A stream of over 64 MiB cannot be sent again. With an observed version, unrelated deletions during its upload would fail it through false positives of the filter, nearly always in a busy shard.
  A fix needs a confirmation between the end of the stream and the commit, and the RPC has no message from the node before its result. No adapter streams. The expected failure is
  `test_large_stream_that_requires_absence_has_an_observed_version`.
- If a deletion comes between each observation and its attempt, the shard must either starve the client (CLIENT-29) or apply an attempt that preceded a deletion. A tolerance in versions
  in place of the omission would not help, because the deletion can be the only later write.
- An HTTP caller sends no observed version, and does not expect a refusal of a true condition.

A further review asked whether a refusal could replace each remainder. None was built.

| Remainder | A refusal would |
|---|---|
| After four refusals | Fail the calls that share a lock object, which is CLIENT-29. An attempt that the shard may not refuse is the only way to guarantee progress. |
| HTTP | Answer a true condition with an error that no released caller retries. The request has no version from which a node could tell its age (CLIENT-25). |
| A stream of over 64 MiB | Be possible, but not exact. The client could fetch a shard version before the `End` part, and send it in that part. A false positive of the filter would then rarely fail an upload whose condition holds, and whose source cannot be read again. It needs a read that returns the version of a shard, which does not exist. |
