# SPACE-24: at 90%, the return of a failed node leaves the cluster unhealthy

**Found by** a model tester, with `zones/returned_node_leaves_copies_on_substitute.py`.

**Cause.** The returned node gets its replicas back, so the copies that its substitutes have got meanwhile must move. Those could be deferred, so no member at 90% took them.

**Fix.** If the source of a move is up and not draining, its successor takes the copies as long as it has space for commits. Such a move frees as much space as it takes.
The other members keep their last 10%, unless the successor already has a copy of the payload. The copies of a failed or draining node wait as before.

**Test.** `returned_node_above_ninety_percent_takes_the_commits_of_its_substitutes` failed without the fix.

**Cost.** This is an exception to the limit of 90% (G6), which contradicted "until the failed node returns". The target of a move of the balancer may now fill up too, if all other
members are at 90%. If the successor has no space for commits either, the move still waits with `repair_lacks_space`.

**Rejected.** Leaving the copies on the substitute and reporting health. A node checks its segments only for the shards of which it is a member, so their loss would go unnoticed.
