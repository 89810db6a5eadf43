# QUORUM-24: `upgrade finalize` stops shards that had resumed

A model tester found it while trying to break the commit floors. Shards that ran with three lost voters at cluster
version 4 had no quorum at version 5.

**Cause.** Version 5 takes the acceptance from the floor, which version 4 does not store.

**Fix.** `finalize` is refused until such nodes are replaced.

**Test.** `activation_waits_for_the_replacement_of_draining_and_lost_nodes`.

**Cost.** The upgrade waits for the replacements.
