# TIME-4: a leader that keeps its term during a pause starts TTLs in the past

**Found by** a model tester. With two nodes down, a leader was paused for 35 s with both its clocks. Groups with a TTL of 30 s that
it then acknowledged were deleted at an age of 3 s.

**Cause.** Such a pause has no local sign, and the fix of TIME-1 relied on an election or a step of the wall clock.

**Fix.** Each peer message carries a time that both clocks of its sender have reached, which raises the upper bound of
the recipient. An applied commit has had the responses of a quorum. If they have raised the bound, the leader proposes
`RaiseTtlStart` before it answers. A retry raises the start to the issue time of its request ID, because the first attempt
may have been cancelled before that. No group expires for 3 s after a forward step, so that these entries come first.
A change of a TTL already began with a round of heartbeats.

**Rejected.** A round of samples before each commit would add a round trip to ordinary use. Doing so only while nodes are down
misses those that fail during the pause.

**Cost.** Up to 18 bytes in each peer message. The time follows an optional integer, whose absence is therefore encoded as
an invalid varint, which earlier builds already read as absent.

**Not covered.** A commit whose call ends without an answer; see [TIME-8](time-8-early-start-of-unanswered-commit.md).

**Tests.** `leader_that_keeps_its_term_during_a_pause_starts_no_ttl_in_the_past` and
`retry_raises_the_ttl_start_of_a_cancelled_commit`. Both were seen to fail without the fix.
