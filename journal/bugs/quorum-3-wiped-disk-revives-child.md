# QUORUM-3: a wiped disk passes for one that is older than a split

A model tester found it. Wiped nodes that joined through a seed with an old map downloaded a child from an outdated
replica, and completed a quorum for it.

**Cause.** The age of a disk came from the first map that it saw. An older disk may download a child without a quorum.

**Fix.** The age is gone. Only a node whose replica of the parent still has the keys may do so.

**Tests.** `wiped_nodes_that_join_with_an_old_map_do_not_revive_a_child`; `model membership --without local-parent`.

**Cost.** None known.
