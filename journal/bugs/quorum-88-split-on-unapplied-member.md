# QUORUM-88: an accepted loss overlooks a member that only unapplied entries add

**Found** by reading, as the rest of QUORUM-74. No run has shown the loss.

**Cause.** Before the control group resumes, every member of a data shard must answer, because its log may have a split that the map lacks. The command took the members from the applied state of
the newest voter. A `down` node that a later entry had added was not asked, and could commit its split as a leader afterwards.

**Fix.** Each report lists the nodes that its unapplied entries add. Those must answer or be named too, as must the members of a learner that is ahead of all voters.

**A failed attempt.** Requiring all nodes whenever a replica had any unapplied entry refused the command for a drained spare node, in `late_node_with_a_dropped_split_makes_the_parent_discard_no_keys`.

**Test.** `accepted_loss_needs_an_answer_from_a_down_node_that_an_unapplied_entry_adds` covers the decision. No test has such an entry in a real log.

**Cost.** The command may ask for one more node. A node of cluster version 6 reports no such members.
