# Mechanisms of growth and balancing

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/resize.md).

After a join, the control group has:

1. Split shards until there are two for each node. A cluster that was created with fewer keeps its ratio.
2. Moved replicas from nodes above the mean to nodes below it. Their local payload copies follow;
   no pack is written, and the archive is read only if a node does not answer for seconds.
3. Passed leaderships on. The new leader starts with those groups out of DRAM. After
   `cluster.balance_interval` it takes over their warm copies in the background, which `moving` does not count.

The same loop corrects uneven bytes and request rates later.

| Limit | Value |
|---|---|
| Moves of one shard | One at a time, and only while it is healthy or its repair lacks space |
| Moves from and to one node | `cluster.max_moves_per_node`, by default 4 |
| Changes of a shard because of measured bytes or load | One in `cluster.balance_interval`, by default 10 minutes |
| Difference between two nodes that causes no change | 15% of the mean |
| Distinct replica sets (copysets) | Four for each node; further shards share a set and move together |

In a repair, the shards that share a replica set start their moves together.
