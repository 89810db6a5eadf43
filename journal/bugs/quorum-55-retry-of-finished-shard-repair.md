# QUORUM-55: `shard repair` fails although it has repaired the shard

**Found by** CI. `shard_that_halts_with_three_running_voters_is_repaired_after_the_map_has_moved_it` failed in one of four runs with "0 of the 5
replicas of shard 1 have halted".

**Cause.** The first attempt commits the repair, but has an unknown outcome if too few control replicas confirm the new map. In that test, the map names a node
that is still joining, and a trace of a passing run showed the retry. If the replicas resume first, the retry finds none halted, and was refused.
60 traced runs did not hit that race.

**Fix.** The command succeeds if the shard has had a repair and all answering replicas run. While none of them is active, as after a restart, it fails with `Unavailable`.
Running replicas report their voters too, so that the target of a move does not count as a silent voter.

**Failed attempt.** The first fix assumed that the three halted replicas had not answered. Its rule remains: the result is `Unavailable` if silent voters could
complete a halted majority.

**Tests.** `retry_of_a_finished_repair_succeeds` failed without the fix, with the message from CI, and so did
`repair_is_unavailable_until_restarted_replicas_have_halted_or_rejoined`.
`repair_is_unavailable_while_silent_voters_may_be_a_halted_majority` covers the rule of the first fix, and was not run without it.

**Cost.** For a running shard that was repaired at any earlier time, the command succeeds without an effect.
