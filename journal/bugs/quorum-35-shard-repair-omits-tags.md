# QUORUM-35: `shard repair` omits the tag index, and miscounts the halted voters

**Found by** a model, from the code.

**Cause.** The repair rebuilt every index but that of the tags. Its check compared all halted replicas, learners included, with the number of incoming voters. So
two voters and a learner sufficed, while a halted majority of an outgoing half with lost nodes did not.

**Fix.** It rebuilds both tag tables from the objects, and needs a majority of the voters of either half.

**Tests.** `repair_restores_the_tag_index` failed without the fix. `repair_needs_a_majority_of_the_voters_of_either_half` tests a new function, so it was not seen to fail.

**Cost.** The tag index is rebuilt only at cluster version 5, so that the replicas of a mixed cluster stay equal.
