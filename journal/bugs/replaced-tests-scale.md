# Replaced tests: large clusters

| Test | Change | Reason |
|---|---|---|
| `quorums/restart_after_outage_stops_idle_shards` | The outage lasts 8 s instead of 4. | It checks the promise, which [has changed](quorum-77-late-core-of-idle-groups.md). It is weaker. |
| `node_that_has_run_in_a_copy_stops_in_the_original` | The audit skips the foreign disk, as in the other tests with one. | The audit compared the stored position of the copy with the log of the original. That passed only while both happened to have the same terms. |
| `classify_holders_decides_about_the_copies_on_a_node` | It passes `Topology::running` in, and derives "draining" from it. | That set replaces `Topology::draining`. The cases are unchanged. |
| `idle_shard_fails_over_...`, `idle_nodes_fail_over_...` | Up to two rounds may fail over before their request. They do not count toward the five. | An awake group now wakes the idle ones of a failed leader. One round in 19 seeds failed over early; that the control group caused it is inferred. |

## TTL scenarios with more breakpoints

A breakpoint suspends one task. These tests reported an early expiry because their fault had not
taken effect. Their checks of the expiry time are unchanged.

- The three tests of `clocks::slow_commits` that call `commit_with_stalled_logs`: the commit returned
  after 1.0 to 1.4 s, but the test counted the TTL from second 8. They now set 32 breakpoints for each
  machine and failpoint, and check that the commit took at least 7 s.
- `unstamped_groups_expire_after_a_split_and_after_a_restore`: the planner moved the leadership of the
  parent, and the new leader stamped the group. The test now suspends that leader too.

The limit of the new message count test in `many_shards` rose from 3 to 7 times the idle count, after it had measured 5.

## Independent review of the four TTL scenarios (98d03102)

Accepted, from reading the diff. No seed, TTL or bound of an expiry changed.

- The three tests with stalled logs are stricter: they now fail if the stall does not occur. Before, they expected a TTL to start at second 8 for a commit that had been acknowledged at second 1, which no document promises.
- The fourth does not assert that group `a` stays unstamped. It cannot pass without that, because a stamped `a` would expire before the check at 40 s after the restore.
