# QUORUM-5: a rolled-back map reuses a shard ID

A model tester found it. After an accepted loss in the control group, a split got the ID of an existing shard, and its
groups were deleted.

**Cause.** The survivors continued from their old map, on which the other nodes had long moved on. Node IDs and revoked
tokens were exposed in the same way, and group versions in a data shard.

**Fix.** `declare-lost` collects the newest map and all known shards, and gives them to all nodes. The first entry of
the new control leader continues from that map, at a far higher version. That of a data shard skips 2^32 versions. A
parent that has lost a `Split` entry repeats it.

**Tests.** `control_group_keeps_the_newest_map_after_an_accepted_loss` and
`accepted_loss_of_a_split_entry_repeats_the_split`. The audit of the simulation required one term for each applied
index, which an accepted loss breaks by definition. It now requires that between two accepted losses.

**Cost.** The fix needs cluster version 5.
