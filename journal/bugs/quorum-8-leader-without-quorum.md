# QUORUM-8: a leader that cannot commit never steps down

A model tester found it. The leader lost two followers, and a third restarted. Nothing committed until the leader was
killed, although three connected voters were active.

**Cause.** raft-rs counted the recovering voter in its check of the quorum. The one active follower still heard the
leader, so it granted no vote.

**Fix.** A leader steps down after 20 ticks in which its heartbeat responses form no quorum under the quorum function.

**Test.** `leader_with_one_active_and_one_recovering_follower_steps_down`.

**Cost.** One more election after such a period.
