# QUORUM-27: a loss that outdated nodes accept rolls back a serving majority

**Found by** a model tester, as a regression of the fix of QUORUM-6. Two nodes were cut off while three others were `down`. Those
three returned and became voters. `declare-lost --accept-data-loss` through the two then succeeded, and after the partition its
higher term replaced the log of the majority.

**Cause.** The command required answers only from nodes that its own, outdated map listed as `up`.

**Fix.** No loss is accepted while three nodes that are not lost stay silent, whatever their state, since they could be a quorum.

**Rejected.** Requiring every node to answer refused the recovery of QUORUM-6, in which two replaced voters are cut off.

**Cost.** With three or more stopped nodes that were replaced or drained, those must be named in the command too.

**Test.** `accepted_loss_needs_answers_from_three_nodes_that_are_marked_down`.
