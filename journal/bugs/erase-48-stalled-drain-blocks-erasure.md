# ERASE-48 and ERASE-49: a drain that waits for space blocks every erasure

**Found by** a model tester, with `zones/stalled_drain_blocks_erasure.py`. `zones/stalled_drain_keeps_many_deletions.py` showed what remained after the first fix (ERASE-49).

**Cause.** A node without the replica of a shard does not know its deletions, so a pass waited until all its copies of that shard had moved. No member at 90% took them.

**Fix.** A pass requests its compactions with `CompactForErasure`, whose reply says whether a member has reached 90%. If so, the node asks the leaders with `FindDeadPayload`
whether all payloads of a segment still exist. A leader answers after a linearizable read and the collection of earlier deletions, and counts a group with trimmed records as affected.
The pass skips the unaffected segments. The former member rewrites the others on its own disk, within its own reserve, unless a member below 90% takes the copies.

- **The deletion rule holds.** A shard accepts the new copy only in place of one on the same node, and only if no fence covers it. It stores the fences of former members too, and the release of the
  new segment needs that shard, because the directory has its keys. A rejoined boot is needed only to detect a lost disk, which the leader does by its checks of former members.
- **No deleted data is copied.** Before it takes its final list of segments, the pass calls `WaitForDeletions` on the leader of each shard that the node has left. That rewrites the trimmed payloads, and waits for the
  collection of deleted rows and the end of the running migrations, as a member does for itself. After a failure, the pass erases what it can, and is repeated.
- **The rewrites fit into the reserve.** The node cannot see the references of those shards, so it took each compaction for finished, started all, and filled its reserve before any segment was empty. `admit_full_rewrite` now reserves the size of a segment until its deletion.
- **A restart does not keep the segments.** A restarted source of a move deleted no segment of an earlier boot until the move ended, because it could not tell which payloads lack their locations. It now asks the leader, with `ListUnlocatedPayloads`.

**Tests.** `erasure_ends_while_a_drain_waits_for_space` and `erasure_ends_while_a_drain_waits_with_deletions_in_all_segments`. Both require that no node gains a copy.

**Cost.** It needs cluster version 7. A pass on a node with copies of a former shard makes that leader scan its groups once more, and is repeated if that and the waits exceed 20 s.
A leader cannot tell an overwritten payload from a deleted one, so the segments with overwritten values are rewritten too.

**Withdrawn.** The first fix let the members take the affected segments above 90%. That broke the limit of G6, and still waited if they did not fit.

**Rejected.** Overwriting the dead payloads inside the segment. Its headers have the names too, and an acknowledged block is never rewritten.

## Open: the rest of ERASE-49

The erasure now ends, but slowly: only the segments that fit into three quarters of the reserve are rewritten at a time, and each is deleted some seconds later.
`zones/stalled_drain_keeps_many_deletions.py` still fails, with 33 segments left after its 50 s. With `--max-wait 150s`, it passed in its one run. The scenario above ends within 120 s.
Before this change, that scenario failed because members took copies, and not by a timeout.
