# QUORUM-13: the scrub discards a third voter

A model tester found it. Two followers of an idle cluster were killed. A third found damage a second later and set its
metadata aside, which stopped the shard.

**Cause.** The node asked the leaders for their count of active voters, which is up to 7 s old in an idle shard. Nothing
kept several damaged nodes from getting the same answer.

**Fix.** The node first stops reporting its own replicas as active, and then asks every other voter of its shards
directly.

**Test.** `scrub_keeps_the_metadata_right_after_two_voters_of_an_idle_shard_fail`.

**Cost.** A build of cluster version 4 does not answer the call, so the repair waits until the other voters are
upgraded.
