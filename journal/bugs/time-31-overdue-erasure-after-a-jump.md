# TIME-31: an overdue erasure after a jump of the leader

**Found by** a model tester. Two nodes were down, both clocks of the leader jumped by two days, and a group was deleted. `status` then reported an overdue erasure.

**Cause.** The leader stored its own estimate as the start of the wait, although the clocks disputed it. An age also counts a time in the future.

**Fix.** The start of a wait or a pass is stored only if the bounds of a recent round are precise. Until then the monotonic clock measures the wait, and the leader tries again every 10 s. A shard is late only if
it is late by each time within the bounds. Storing the lower bound was rejected, because it is as wrong after a jump backward.

**Test.** The scenario `deletion_under_a_leader_with_wrong_clocks_is_not_overdue`, in both directions.

**Cost.** A change of the leader during a dispute starts an unstored wait again. The jumped node itself may report its own pass as late until its next one has ended.
