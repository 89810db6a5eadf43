# STATUS-12: the cluster is healthy while a learner is unreachable

**Found by** a model, from a lead. A learner takes payload copies once it has rejoined, and their repair starts only when it is down or lost.

**Cause.** The health of a shard considered only its voters.

**Fix.** A learner that is `up` and does not answer is the problem `node_unreachable`.

**Test.** `unreachable_learner_is_a_problem_until_it_is_down` failed without the fix. It was not shown on real processes.

**Cost.** The failure of the target of a move makes the cluster unhealthy for `cluster.failure_timeout`.
