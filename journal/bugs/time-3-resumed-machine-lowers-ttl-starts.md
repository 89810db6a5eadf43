# TIME-3: a resumed machine lowers correct TTL starts

**Found by** a model tester. After a pause of 45 s that stopped both clocks of one machine, groups with a TTL of 40 s were deleted at an age of 8 s.

**Cause.** Three samples cannot move the estimate, so the outdated time counted as stable. The leader took the starts
that others had stored for times in the future, and proposed `ClampTimes`.

**Fix.** TIME-3 to TIME-7 share one rule: the time of one node may only delay a deletion. A lifetime starts at the
highest time of any peer, and ends at a time that a quorum has reached. The stable time, which `ClampTimes` and
`AnchorClocks` use, needs samples that follow the election, and no peer that disagrees. A requested round continues
while one does. `AdvanceRequestClock` needs a time with which most nodes agree.

**Cost.** The repair of future times waits while a peer disagrees.

**Test.** `resumed_machine_lowers_no_ttl_start`. It was seen to fail with the earlier condition for a stable time.
