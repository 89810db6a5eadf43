# QUORUM-17: `upgrade finalize` ignores a node that is only draining

A model tester found it. The command succeeded while an unreachable draining node still had all its replicas.

**Cause.** The check used the desired replicas, which a drain changes at once.

**Fix.** The node also counts while it is the source of an unfinished move.

**Test.** `finalize_is_refused_until_an_unreachable_draining_node_is_replaced`.

**Cost.** None known.
