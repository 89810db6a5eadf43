# ADAPTER-135: the late first commit of a killed worker restored deleted data

**Found by** a model tester. A worker was partitioned and killed during its first write. Another wrote and deleted the session, thread or item, and the delayed commit then applied. All four adapters showed it.

**Cause.** The condition "version 0" holds again after a deletion.

**Fix.** The Rust client sends a commit with a condition on absence together with the latest version that it has seen of the group. Each shard has a Bloom filter of 65,536 cells with the versions of its deletions,
and refuses the attempt if its namespace, group or object may have been deleted after that version. The refusal is not recorded. A live client sends the commit again with the version in the refusal, so no caller sees a
change, and a false positive is harmless. No adapter has changed. It needs cluster version 7.

**Tests.** `condition_on_absence_is_refused_after_a_later_deletion`, `condition_on_absence_is_sent_again_with_the_version_of_the_refusal` and `test_late_attempts_are_refused_by_every_node`. `late-commits.test.ts` covers TypeScript.

**Cost.** Three rows are written for each deleted name, and up to 65,536 small rows stay in a shard. Once a shard has had many deletions, the first conditional commit to a group takes one more round trip to
the leader, without replication.

**Not covered.** Commits with a file or a stream, which cannot always be sent again, commits over HTTP, and the attempts after four refusals (CLIENT-29).
