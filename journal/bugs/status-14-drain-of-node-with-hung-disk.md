# STATUS-14: `node drain` hangs for a node whose disk hangs

**Found by** a model tester. The node had left all shards, but the command waited without an error.

**Cause.** A node needs its log to remove its replicas, and the command gave up only for an unreachable node.

**Fix.** It also fails, with the remedies, once the node has reported `log_stalled` for 20 s. The drain continues.

**Cost.** The command must be repeated after such a stall.

**Test.** `drain_fails_for_a_node_that_cannot_finish_it`. It was seen to fail without the check.
