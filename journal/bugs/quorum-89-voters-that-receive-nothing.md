# QUORUM-89: voters that receive nothing count as active

**Found** by a model tester (`voters_that_receive_nothing_count_as_active`, `warm_reads_wait_for_node_that_receives_nothing`). A firewall dropped the connections to the peer port of a node. `status` was healthy now and then,
`can-stop` allowed a restart that stopped all shards, and the warm copies of the node were never rebuilt.

**Cause.** Any message counted as a sign of life, also the pre-votes and heartbeats that such a node still sends through its own connections.

**Fix.**

- A leader counts a voter as active only by its responses, since [QUORUM-85](quorum-85-hung-disks-keep-leaderships.md).
- A batch of only pre-votes and probes does not make its sender responsive, so its copies are rebuilt.
- A node that no peer has called for 15 s says so in its heartbeats. They then do not count, so it goes `down` and is replaced. The recipient calls it back, so that it is up at once after a partition or a pause.

**Test.** `voter_that_receives_nothing_is_inactive_and_replaced`.

**Cost.** Such a node is replaced after `cluster.failure_timeout` plus 15 s. A node that returns from a longer partition needs one more heartbeat to be up.
