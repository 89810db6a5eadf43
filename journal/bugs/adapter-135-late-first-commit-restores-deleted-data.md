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
`stream_has_an_observed_version`. The client retained those bytes before too, but their upload now starts later.

## Streams of over 64 MiB

**Cause.** Such a stream cannot be sent again, so it had no observed version. `late_large_stream_restores_deleted_data.py` showed the restored group.

**Fix.** Its header has an observed version and a random `confirmation_id`. If the shard refuses the entry, the leader keeps the staged payloads and waits. After `End`, the client polls that leader with small commits that
name the ID. A response has the shard version of the refusal, and the next poll returns it, which proves that the client has outlived those deletions. The leader then proposes the entry with that version, and after four
confirmations without one, as a client does with a repeatable commit. No log entry has changed. The client does this only at cluster version 7.

**Rejected.** A fresh version in the `End` part needs no wait, but a deletion between that read and the apply would fail an upload whose condition holds. Beside a worker that deletes ranges in the group, each upload would fail.

**Tests.** `late_streams` in the cluster tests of `tiermem`, and `test_large_stream_that_requires_absence_has_an_observed_version`, which was the expected failure. `stream_has_an_observed_version` had required
the absence of the version for such a stream.

**Cost.** Polls from `End` to the result, at intervals from 5 to 200 ms. After a deletion, one more log entry and up to one such interval. A client that is paused or cut off for 60 s at that point gets an error, and
its upload has no effect. Until then, the leader holds the segments of the upload.

## What remains

The shard cannot tell the attempt of a dead client from that of a live one, so its only defence is a refusal, which only a live client answers.

- If a deletion comes between each observation and its attempt, the shard must either starve the client (CLIENT-29) or apply an attempt that preceded a deletion. A tolerance in versions
  in place of the omission would not help, because the deletion can be the only later write.
- An HTTP caller sends no observed version, and does not expect a refusal of a true condition.

A further review asked whether a refusal could replace each remainder. None was built.

| Remainder | A refusal would |
|---|---|
| After four refusals | Fail the calls that share a lock object, which is CLIENT-29. An attempt that the shard may not refuse is the only way to guarantee progress. |
| HTTP | Answer a true condition with an error that no released caller retries. The request has no version from which a node could tell its age (CLIENT-25). |
