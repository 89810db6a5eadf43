# STATUS-4: `up` cannot reopen its cluster after `declare-lost`

**Found by** a model tester, with the documented drain procedure.

**Cause.** `up` started the lost node too, and took its exit for a failed start.

**Fix.** It tolerates the exit of a node that the cluster lists as lost.

**Test.** `test_cluster_reopens_after_a_node_was_declared_lost`.
