# ZONE-6: a node receives more replicas than its limit

**Found** by a model tester (`node_receives_more_replicas_than_its_limit`).

**Cause.** The balancer counted a unit of shards with one copyset as one move. Repairs counted shards, but checked the limit before they added a unit.

**Fix.** Both count shards, and start a unit only if it fits.

**Test.** `joining_node_receives_at_most_its_limit_of_replicas`.

**Cost.** A cluster with over four shards for each node grows more slowly, unless the limit is raised.

**Open.** A unit that exceeds the limit by itself runs alone; moving it in parts would exceed the limit on copysets. With the default, that needs about 16 shards for each node.
`joining_node_receives_at_most_its_limit_of_very_many_replicas` is an expected failure.
