# QUORUM-36: an accepted loss forms a second quorum if the archive has missed the joins

Open; the remainder of QUORUM-29. Two nodes and the archive are cut off, or the archive is full, while three new nodes replace the other
voters. The two accept the loss of those. `accepted_loss_forms_no_second_quorum_if_the_archive_has_missed_the_joins` is an expected failure.
A join waits 4 s for the claim (QUORUM-44), so a slower archive has the same effect.

The two nodes and the archive then have the same inputs as after a real loss, so no check in the command can refuse it. After the partition, the two
exit at the first heartbeat of the majority. Until then, a client of the majority can reach them and read old values.

**Rejected.** A join could wait until the archive or every node knows of it. Then no failed node could be replaced while the archive is down, also if one
machine had both.
