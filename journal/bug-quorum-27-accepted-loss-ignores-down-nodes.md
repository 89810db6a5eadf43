# QUORUM-27: a loss that outdated nodes accept rolls back a serving majority

**Found by** a model tester, as a regression of the fix of QUORUM-6. Two nodes were cut off while three others were `down`. Those
three returned and became voters. `declare-lost --accept-data-loss` through the two then succeeded, and after the partition its
higher term replaced the log of the majority.

**Cause.** The command required answers only from nodes that its own, outdated map listed as `up`.

**Fix.** Every node that is not lost must answer before a loss is accepted.

**Cost.** A stopped node that was replaced or drained must be named in the command too.

**Test.** `accepted_loss_needs_an_answer_from_a_node_that_is_marked_down`.
