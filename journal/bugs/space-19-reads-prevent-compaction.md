# SPACE-19: repeated reads of one trace stop all compaction

**Found by** a model tester. A client read a trace of over 4 MiB every 2 s. The tier stayed full of garbage and refused commits, or evicted recent files.

**Cause.** Each streamed read holds its segments for 4 s, and the compactor skipped held segments.

**Fix.** It selects segments by the time of their last write. Only the deletion waits for a hold. A long read keeps the copies from returning their space, so they
may take only 1/32 of the capacity, or one segment. Until a segment is empty, the payloads that an upload may still commit count too.

**Tests.** `repeated_streamed_reads_do_not_prevent_compaction` failed without the fix, and `copies_of_continuously_held_segments_take_bounded_space` without that limit.
Both scripts pass.

**Cost.** One long read can use up that limit, and delay the compaction of other held segments. Payloads beside those of a running upload may be copied needlessly.
