# QUORUM-36: an accepted loss forms a second quorum if the archive has missed the joins

Open; the remainder of QUORUM-29. Two nodes and the archive are cut off, or the archive is full, while three new nodes replace the other
voters. The two accept the loss of those. `accepted_loss_forms_no_second_quorum_if_the_archive_has_missed_the_joins` is an expected failure.
A join waits 4 s for the claim (QUORUM-44), so a slower archive has the same effect.

The two nodes and the archive then have the same inputs as after a real loss, so no check in the command can refuse it. After the partition, the two
exit at the first heartbeat of the majority. Until then, a client of the majority can reach them and read old values.

**Rejected.** A join could wait until the archive or every node knows of it. Then no failed node could be replaced while the archive is down, also if one
machine had both.

**Second attempt.** The two phases of QUORUM-49 do not help, because the two nodes cannot ask nodes that they do not know. A prototype refused a join unless all nodes
that are not lost answered, or the archive accepted a write. It prevented this scenario, and failed no unrelated simulation test. It was dropped for these reasons:

- With a full or unreachable archive, one failed or retired node blocks every join.
- The remedy is to declare the cut-off nodes lost, after which the same second quorum can form.
- Two rolled-back disks, or an archive that was started empty, still hide the joins.

Admitting two such joins would keep the replacement of failed nodes, but those and one returning `down` node are a quorum too.

**Review.** Another model checked these arguments against the code. The one about the command holds: its only sources are the control leader, the maps of the answering nodes and the
claims, and none of them has the joins. The rejection of a waiting join is a trade-off, not a proof that no fix exists. That rule would prevent this scenario, but would leave
shards without replacements for as long as the archive is down or full, so that further failures could lose data. The rejection stands for that reason.
