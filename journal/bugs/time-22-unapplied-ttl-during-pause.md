# TIME-22: a commit after a pause missed a TTL that was not applied yet

- **Cause:** The leader decided before the proposal whether the time of a commit needed the clocks of a quorum.
- **Fix:** Apply decides whether a group needs a [stamp](../design/ttl-stamps.md), and it sees all earlier entries.
- **Test:** `commit_of_a_crashed_leader_after_an_unapplied_ttl_does_not_expire_early`. It tried eight seeds, because the responses to the
  copies of the commit usually revealed the pause. It now pauses the leader after the copies, and cuts its incoming messages until the proposal.
  It asserts that the group expires early at cluster version 5, and on time at version 6.
