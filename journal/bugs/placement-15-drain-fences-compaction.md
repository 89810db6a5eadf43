# PLACEMENT-15: a drain moved some bytes twice

**Cause.** A segment compaction that was running at the start of a drain wrote its copies to another node. The drain then fenced it, and copied the same payloads again.

**Fix.** A repair that only moves intact copies skips the groups with a running compaction, and takes them in its retry. The repair of lost copies still preempts it.

`join_and_drain_move_only_the_necessary_bytes` moves 61,000 bytes instead of 58,500 without the fix. With it, the test passes at the seven seed offsets from 0 to 600.
No test forces the overlap at every seed.
