# QUORUM-100: about one seed in 60 does not recover

A run of the simulation ended with "not healthy" for these seeds:

| Build | Seeds | Failed |
|---|---|---|
| acfe92bb | 200 to 599 | 237, 298, 299, 371, 402, 438, 499, 549 (not traced) |
| b0796d11 | 200 to 359 | 269, 287 |
| 4c4d0f47 | 31, and 360 seeds from 10000 | 31, 10232, 10248, 10265, 10266, 10316 |

**Cause.** Transient read errors mark segments on several nodes as damaged, and only a repair ends a mark. A machine is then destroyed, and the
others restart before the repair, so the shards wait for `declare-lost`. That command counted each node with a marked segment as lost, and refused with
"has not repaired its copies on N lost or damaged nodes". The repair and the declaration waited for each other, although the segments were intact.

**Fix.** Each report lists the marked segments of its replicas. If the holders of a shard would refuse the declaration, the coordinator has them read those
segments again, between its two rounds of reports (`damage_reports.rs`). A holder stops counting only if all its marked segments of that shard pass their checksums up to the last
referenced byte. An error, a timeout or a peer of version 7 leaves the refusal. The marks stay, so the repair still replaces the segments.

**Rejected.** A check of each payload's locations reads all rows, and still refuses, because the errors mark all three copies. A simulated operator
who accepts the loss would hide the refusal that a real one gets.

**Tests.** `machine_is_declared_lost_after_transient_read_errors`, `declaration_is_refused_while_marked_copies_are_unreadable`, and the seeds of the last row.

**Cost on 300 nodes.** Nothing outside `declare-lost`. A command that would be refused sends each affected holder one call at a time, for at most 5 s, at the priority
of repairs. It sends nothing more to the control group or the archive. A repeated command reads the segments again.

**Still open.** The refusal remains for a holder with more than 64 marked segments in one shard, for segments that are open or not read within the 5 s,
for former members, and in a shard that has had an accepted loss, whose rows may refer to holes.
