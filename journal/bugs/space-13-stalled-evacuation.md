# SPACE-13: a stalled evacuation keeps larger ones from being admitted

**Found** from the code, and confirmed only by a unit test.

**Cause.** A segment whose live bytes exceed three quarters of the reserve was admitted only while no other evacuation had a remaining byte. An evacuation with an
unreadable payload is requested for ever, so compaction and erasure never started such a segment.

**Fix.** One segment is also admitted if all running evacuations have made no progress for 60 s, and together need at most a quarter of the reserve. Larger
ones, as of a shard without a leader, still count, because they need their space when they resume.

**Test.** `stalled_evacuation_with_few_remaining_bytes_blocks_no_other` was seen to fail without the fix.

**Cost.** None.
