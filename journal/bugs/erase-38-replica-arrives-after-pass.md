# ERASE-38: `erase` succeeds while a node that has just received a replica has the deleted rows

A model tester found it in 95fe88a6 and f5579644. A drain moved a replica to a node whose pass had ended, while the shard still collected 200,000 deleted objects. Their metadata stayed in the index files of that node.

**Cause.** A node counted as done after one pass, which waits only for the replicas that it has at that time.

**Fix.** Each call of `erase` remembers the shards that its pass on a node covers. If the node hosts or is assigned another one, except the child of a split, the call waits for a new pass.

**Rejected.** Comparing `erased_count` with `forced_count`: the later steps of a pass raise the latter, so nearly every erasure would take two passes.

**Test.** The scenario `node_that_receives_a_replica_during_an_erasure_runs_another_pass`.

**Cost.** One more pass on the target of each replica move during an erasure.
