# SPACE-26: substitutes duplicate their segments until the cluster refuses commits

**Found by** a model tester, with `zones/substitutes_fill_tier_after_return.py`.

**Cause.** The compactor knew only the references of the local replicas, so it took the waiting copies of a former shard for garbage. It moved the other payloads of such a segment, which the former shard then did not release.
The first requests of an erasure pass did the same to segments that the pass then found unaffected.

**Fix.** `FormerReferences` asks the leader of each former shard with an open move for its references, with `ListSegmentReferences`, and the compactor counts them as live. Until a leader answers, all payloads of its shard in a directory count.

- A segment with such references is compacted only as a whole, with the local rewrite of an erasure, and only while a member of that shard lacks space. Otherwise the running move empties it first.
- An erasure pass asks for the space of its former shards before its first request, and drops the unaffected segments then.
- A pass calls `WaitForDeletions` for every shard that the node has left, because the compactor may replace a segment while the pass lists it.

The deletion of a segment does not use these references: it still needs the releases.

**Tests.** `substitutes_store_no_payload_twice`, at cluster versions 6 and 7, and `substitutes_compact_segments_with_waiting_copies`.
The rewrite also replaces a damaged copy on a former member if its segment has garbage. The scenario of SPACE-24 therefore polls the leader of that shard for the report of the damage, in place of one look after 150 s.

**Cost.** One call every 2 s for each open move, from its source. Before `upgrade finalize`, the garbage in a segment with waiting copies stays until the move ends.
