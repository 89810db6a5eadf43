# QUORUM-70: `shard repair` prints "has resumed" for a shard without a quorum

**Found by** a model tester, in one of six runs. One halted node was lost, and another voter was stopped.

**Cause.** The command succeeded once no answering replica was halted. Two repaired voters and a restarted one are no quorum.

**Fix.** Before it reports a `halted_count` of 0, the node makes a linearizable call to the leader. Otherwise the command fails with "has been repaired, but has not resumed".

**Test.** `repair_is_not_confirmed_while_the_shard_has_no_quorum` and the script failed without the fix. The script passed three times with it.

**Cost.** Without a quorum, the command retries until its timeout.
