# QUORUM-37: five former voters with three old disks form a second quorum

Open, and outside the assumptions of `docs/reference/guarantees.md`. All five voters of a shard have been replaced, three of their disks are rolled back or wiped at the same time, and
the five return in isolation. `former_voters_with_three_rolled_back_disks_form_no_quorum` is an expected failure. The review in the file of QUORUM-1 says why no rule can refuse them.

**Fixed part.** If such a quorum had reached a higher term than the floor, it outlasted the partition, and the cluster then returned the old version even after the five had stopped. A floor now also
has the index of its configuration. A replica that has passed the floor in an older configuration steps down, and has no quorum. The case with twelve nodes and twelve
restarts in `quorum_of_former_voters_deletes_no_pack_or_replica` failed without that.

**Remainder.** The five serve their own clients during the partition. A floor that was recorded before this change has no such index until the next move.

**Review.** Another model checked the argument against the quorum rule, and it holds. Three disks that have lost the end of the configuration, and two that never had it, are
a state that a power cut of all five can leave. Any rule that refuses them needs an answer from outside the five, and so also refuses a shard that restarts without the
control group and the archive. No fix keeps both promises.

## Second review

The argument holds. The entry that ends a configuration is on three of its five disks. A quorum of restarted voters needs all five, so it elects a log with that entry unless
all three have lost it, and that log requires the new voter. `former_voters_with_two_rolled_back_disks_form_no_quorum` runs the same scenario with each pair of those three disks, and
no quorum forms. The bug thus needs three data losses, five replaced machines and a partition; P1 covers two failures.

P6 names no number of disks, so this is a real limit of it. It is not fixed. It has moved from the known issues to `docs/reference/guarantees.md`, and its expected failure still runs.
