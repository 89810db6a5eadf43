# TIME-13: a jump of both clocks of one machine starts TTLs in the future

**Found by** a model tester. Both clocks of one of five nodes jumped by an hour under load. Half of the groups with a TTL of
5 s remained. The fix of TIME-4 had extended this from one leader to all.

**Cause.** The time of one peer raised the upper bound until the next periodic round, even if four nodes refuted it. The node
itself used its time while it was still sampling.

**Fix.** A message that raises the bound starts a round at once, and a round discards a time that no clock of three nodes has
reached. While nodes disagree, or the latest round is over 15 s old, commits wait for samples.

**Cost.** Commits wait up to 1 s, once for each disagreement.

**Still open as TIME-14.** With two nodes down, a jump of one machine has the same samples as a pause of the other two. The later time
is kept, because the earlier one could delete data. From reading, a jump of less than 15 s also delays the TTLs of that
node's own shards until its next round.

**Test.** `jump_of_a_follower_starts_no_ttl_in_the_future` and `jump_of_the_leader_starts_no_ttl_in_the_future` were seen to
fail without the fix. `jump_of_one_of_three_machines_starts_no_ttl_in_the_future` shows the remainder.
