# QUORUM-25: `declare-lost` overlooks the target of a redirected move

A model tester found it while trying to break the new check. A node became a voter, stopped, and was drained before its
move had finished. With only outdated voters reachable, it could be declared lost as a third voter. The first version of
the commit floors also let `--accept-data-loss` resume the shard without it, which lost writes that the release keeps.

**Cause.** Without a current replica, the check took the voters from the moves of the map, which keep only the first
source and the last target.

**Fix.** In that case, every lost node counts as a voter, and every other node must answer before a loss is accepted.

**Test.** `target_of_a_redirected_move_counts_as_a_voter`.

**Cost.** While a shard has no reachable current replica, the third declaration in the life of a cluster is refused.
