# STATUS-20: `can-stop` and `survives` count a voter with a hung disk

**Found** by a model tester (`can_stop_counts_voter_with_hung_disk`). `status` showed `log_stalled`, but also "any 2 nodes". After the allowed stop, no commit succeeded.

**Cause.** Only the health looked at the conditions of a node, and such a voter answers heartbeats.

**Fix.** Health, `survives` and `can-stop` share one definition in `tiermem_proto::redundancy`: a voter works if both it and its leader say so. Its replicas report `is_log_stalled`, which covers idle shards.
In the others, the leader notices the missing acknowledgements itself ([QUORUM-85](quorum-85-hung-disks-keep-leaderships.md)).

**Tests.** Cases of `only_working_voters_and_readable_copies_are_tolerated_to_fail` and `nodes_can_stop_only_if_quorums_and_copies_remain`.

**Cost.** None. An idle node notices a hung disk after up to 10 s, as before.
