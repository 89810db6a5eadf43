# ERASE-57 and ERASE-58: a segment without a readable directory blocks every erasure

**Found by** a model tester, with `zones/corrupt_segment_of_draining_node_blocks_erasure.py` (ERASE-57). ERASE-58 showed in the simulation of that fix.

**Cause.** A pass names the groups to move from the directory of a segment.

- ERASE-57: with a corrupt directory, it marked the damage only in the local shards. Their repair, like that of a former shard, may also wait for space.
- ERASE-58: damage without a later valid header looks like a torn tail. The pass did not name the groups behind it, and waited for the next scrub.

**Fix.** The pass marks a corrupt segment in the shards that the node has left too. If a segment without a directory outlasts the first request, the pass compares its readable length with the references, as the scrub does.
It then sends `CompactForErasure` without groups to the shards with open moves. The leader takes the groups from the scan of its repair, and each copy is rewritten on the same node from an intact one.

**Tests.** `erasure_ends_with_a_corrupt_directory_on_a_former_member` and `erasure_ends_with_a_torn_segment_on_a_former_member`.

**Cost.** The rewrite needs cluster version 7. A torn segment is released by the shards in its readable part, so a copy of a former shard behind the damage may be deleted before it is replaced. Its leader then reports it as damaged.
