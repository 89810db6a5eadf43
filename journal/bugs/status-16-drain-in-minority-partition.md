# STATUS-16: `node drain` hangs for one of two nodes that are cut off together

**Found by** a model tester. After a partition of seven nodes into five and two, the drain of one of the two never ended, and
no condition named it.

**Cause.** The answer of any peer to a heartbeat counted as contact.

**Fix.** Only the answer of the control leader counts.

**Cost.** A drain also fails once the control group has had no leader for 35 s.

**Test.** `node_is_disconnected_only_while_no_control_leader_answers_it`. It was seen to fail without the fix.
