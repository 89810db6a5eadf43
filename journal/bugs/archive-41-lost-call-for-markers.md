# ARCHIVE-41: a lost `AdvanceMarkers` call stalls a migration for 300 s

It was the rest of ARCHIVE-37, found by reading. Since ARCHIVE-40, every upload makes that call.

**Cause.** The call has a long timeout, because an advance on a slow archive takes long, and the control leader kept answering the probes.

**Fix.** Another call follows every 20 s, while the earlier ones keep waiting.

**Test.** The scenario `lost_call_that_asks_for_markers_delays_a_move_only_briefly`.

**Cost.** An advance that takes over 20 s is followed by one more.
