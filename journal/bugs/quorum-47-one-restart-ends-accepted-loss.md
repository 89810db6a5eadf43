# QUORUM-47: the restart of one survivor ends an accepted loss

**Found by** a model tester. The control leader restarted with an entry that the other survivor lacked, and the group elected no leader.

**Cause.** Since QUORUM-40, only the control leader or an operator confirmed the floors of a boot, and only the restarted node could win the election.

**Fix.** A node with an unconfirmed loss also adopts the floors and the confirmation of any confirmed peer that answers its heartbeat.

**Test.** `restarted_survivor_with_the_longest_log_resumes_the_control_group` failed without the fix. The script passed three times.

**Cost.** One more call for each heartbeat of such a node.
