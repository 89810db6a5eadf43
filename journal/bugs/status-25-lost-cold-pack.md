# STATUS-25: a lost cold pack prevents every stop

**Found** by a model tester (`lost_cold_pack_blocks_every_stop`). A regression of STATUS-18.

**Cause.** Any damaged pack lowered the copy count of a shard to that of warm payloads. With a pending repair, `can-stop` also counted every stopped node as a holder.

**Fix.** After its pass, the repair records the damaged packs in which no payload has a local copy. Those do not count. The leader reports `possible_holder_ids`, and `can-stop` counts only these.

**Test.** `lost_cold_pack_prevents_no_stop`.

**Cost.** The stops are refused until that pass has ended.
