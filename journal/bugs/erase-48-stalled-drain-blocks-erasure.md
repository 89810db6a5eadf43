# ERASE-48: a drain that waits for space blocks every erasure

**Found by** a model tester, with `zones/stalled_drain_blocks_erasure.py`.

**Cause.** A node without the replica of a shard does not know its deletions, so a pass waited until all its copies of that shard had moved. No member at 90% took them.

**Fix.** A pass requests its compactions with `CompactForErasure`, whose reply says whether a member has reached 90%. If so, the node asks the leaders with `FindDeadPayload`
whether all payloads of a segment still exist. A leader answers after a linearizable read and the collection of earlier deletions, and counts a group with trimmed records as affected.
The pass skips the unaffected segments. The copies of the others ignore the limit of 90% while a caller of `erase` waits, or after half of the deadline. They use at most half of the
reserve, so the members can still compact. Without a member at 90%, a pass works as before.

**Test.** `erasure_ends_while_a_drain_waits_for_space` failed without the fix. It also checks that the unaffected segments stay.

**Cost.** It needs cluster version 7. A leader cannot tell an overwritten payload from a deleted one, so during a drain that waits for half of the deadline, the segments with
overwritten values move too. They may take the last 10% from commits.

**Rejected.**
- Letting the former member rewrite its own segments, which would need no space. A shard accepts references only to a boot that has rejoined it, and the deletion rule depends on that.
- Moving all segments with the reserve. The data of a whole node does not fit, and the members could then no longer compact.

## Open: ERASE-49

If the affected segments hold more live data than the members have space, the erasure still waits for new nodes or deletions. `zones/stalled_drain_keeps_many_deletions.py` shows that.
A fix would keep a node in its shards, as a learner, until its copies have moved.
