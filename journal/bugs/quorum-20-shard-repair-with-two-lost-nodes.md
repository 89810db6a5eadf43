# QUORUM-20: `shard repair` is refused while two voters are down

A model tester found it. Only the leader halted, and the repair needs a halted majority.

**Cause.** The two followers never learned that the entry was committed.

**Fix.** A halted replica sends its commit index to its peers, when it halts and at each call of the repair.

**Test.** `shard_that_halts_with_three_running_voters_is_repaired_after_the_map_has_moved_it`.

**Cost.** If the first messages are lost, the command succeeds only when it is repeated.
