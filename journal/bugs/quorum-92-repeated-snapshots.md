# QUORUM-92: a replica needs one snapshot after the other

**Found** by a model tester (`replica_repeats_snapshots_under_load`).

**Cause.** Only the download session held the log. The leader truncated it while the replica was replaying the entries of the download time.

**Fix.** A leader keeps the backlog of a member that has responded within 5 s, until that backlog has doubled (`backlogs.rs`). An erasure still truncates it.

**Test.** `leader_keeps_the_backlog_of_a_responsive_member_until_it_has_doubled`.

**Cost.** The log of a leader can take twice as much memory while a member catches up. A change of the leader during that time can still cause a further snapshot.
