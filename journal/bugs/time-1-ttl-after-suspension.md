# TIME-1: a resumed machine starts TTLs in the past

**Found by** a model tester. After a suspension of 35 s, a leader acknowledged groups with a TTL of 30 s, and deleted them
as soon as it had corrected its time.

**Cause.** The cluster time continues on the monotonic clock, which does not count a suspension. A new leader requested
samples, but its commits did not wait for them, and a silent peer delayed their effect by 2 s.

**Fix.** The start of a TTL waits for samples of a quorum that follow the latest sign of a suspension: a new term as leader,
or a step of the wall clock against the monotonic clock. Those samples take effect at once. If the local wall clock has
stopped too, three samples cannot move the estimate, so the TTL then starts at the latest time that a peer's wall clock and
confirmed time have both reached.

**Rejected.** `CLOCK_BOOTTIME` does not count the pause of a virtual machine. Moving the estimate to the confirmed time of
one peer would let that peer expire groups early.

**Cost.** One round trip for the first commits after an election or a step of the clock.

**Not covered.** A pause that stops both clocks and is too short for an election, at most 7 s in an idle shard, has no sign.
A TTL may then start that much early until the next samples. This is from reading; nobody has reproduced it.

**Test.** `ttl_counts_from_the_commit_after_a_suspension`.
