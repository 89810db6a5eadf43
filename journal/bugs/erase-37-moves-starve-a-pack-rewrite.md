# ERASE-37: continuous moves of a group stopped its erasure

A move or a promotion preempts a pack rewrite of the same group. The rewrite returned to its queue, and the next move preempted it again.
If moves came faster than one upload takes, the deleted object stayed in the archive for as long as they continued. `status` reported the missed deadline.

**Fix.** From half of the deadline on, a rewrite reserves each group that it has found busy. No move and no promotion starts on that group until the next round of rewrites
has ended. A failed upload ends the reservation, so an outage of the archive blocks no move beyond that round. Before half of the deadline, no client waits, also not for `tiermem erase`.

**Test.** `continuous_moves_do_not_starve_a_pack_rewrite` fails without the reservation: after the deadline of 180 s, the archive has the deleted object.

**Wrong guess.** The first version also kept uploads from reserved groups, because they caused 135 of 187 logged deferrals in a run of the upgrade check.
`continuous_uploads_do_not_starve_a_pack_rewrite` passes without that: an upload does not preempt a rewrite, and the group is briefly idle between two of them. That part was removed.
