# CLIENT-4: clients never leave a wiped former leader

**Found by** a model tester. Calls failed as `Unavailable` although the shard had a new leader.

**Cause.** A node without state answers at once, and names no leader. The client asked other replicas only for a call that stalled.

**Fix.** Each `Unavailable` answer makes the client ask the replicas of that shard, at most ten times a second. Forwarding nodes
use the same code.

**Test.** `calls_leave_a_former_leader_without_state`.
