# QUORUM-9: a shard whose five voters are all replaced never changes again

A model tester found it. After five simultaneous drains, or a long outage of all five voters, the leader changed every 2
s and no learner was promoted.

**Cause.** A leader that the map did not name only transferred its role, also to a voter that the map did not name
either.

**Fix.** It transfers only to a desired voter. Without one, it swaps a learner for a voter other than itself.

**Test.** `all_five_voters_are_drained_at_once`.

**Cost.** None known.
