# Tests of group TTLs that were replaced

All are scenarios of `tiermem-verify`. The rule is T1, in [ttl-stamps.md](../design/ttl-stamps.md). The other TTL tests of `machine_pauses.rs` moved to
`ttl_starts.rs`, and those that passed before run at cluster versions 5 and 6.

| Old test | It asserted | Why it changed | Replacement |
|---|---|---|---|
| `delay_after_the_proposal_does_not_shorten_the_ttl` | 10 s between apply and response do not count. | A TTL counts from the apply. | Unchanged at version 5; `ttl_counts_from_the_apply_if_the_response_is_delayed` |
| `replacement_of_copies_does_not_shorten_the_ttl` | Nor do 40 s before the proposal and 5 s after the apply. | The same | Unchanged at version 5; without the 5 s at version 6 |
| `group_does_not_expire_before_the_response_to_its_commit`, an expected failure | A response 40 s after the apply precedes the expiry. | The same; it is a documented limit. | `proposal_that_outlasts_the_ttl_does_not_shorten_it` |
| `slow_proposal_at_version_4_does_not_shorten_the_ttl`, an expected failure | TIME-21 at version 4 | Stamps need version 6. | None; the docs state the limit. |
| `commit_of_a_crashed_leader_after_an_unapplied_ttl_does_not_expire_early`, an expected failure | TIME-22 in one of eight seeds | It depended on the seed. | The same name, with one seed |
| `resumed_leader_raises_the_ttl_start_of_a_group_without_a_ttl` | The stored start is corrected, in one of eight seeds. | At version 6, that start is never used. | `resumed_leader_without_stamps_raises_the_ttl_start_of_a_group_without_a_ttl`, with one seed |
| `retry_raises_the_ttl_start_of_a_cancelled_commit` | The group expires on time. | Only its name | `cancelled_commit_does_not_expire_before_an_early_retry` |
| `jump_of_a_monotonic_clock_deletes_no_group_and_no_request_result` | A jump right after a commit does not move the expiry. | A dispute delays the stamp. | The jump follows the commit by 1 s. |
| `ttl_deletes_whole_group_after_its_latest_commit` | 1 s before the end, under 1.5 s remain. | A failover delays the stamp; 1.8 s remained. | The bound grows by the duration of the failover. The group must still be gone at 20 s. |
| `interrupted_change_reaches_a_later_shard_with_its_start_time` | The later shard counts from the change. | It counts from its copy. | `interrupted_change_reaches_a_later_shard_and_starts_its_ttl`, with the old bound at version 5 |
| `times_in_the_future_heal_and_no_retry_is_applied_twice` | A group written under correct clocks counts from the repair of its namespace. | It counts from its own stamp. | It must count from its commit. |

## Verdict of the independent tester

I compared each entry with `git diff f5579644`. T1 justifies the changes at version 6.

- `jump_of_a_monotonic_clock_deletes_no_group_and_no_request_result` had lost its jump right after the commit, which version 5 must still pass. It runs there again, with the old timing.
- Missing from the list: the expected failures `slow_proposal_of_a_crashed_leader_does_not_shorten_the_ttl` and `jump_of_one_of_three_machines_starts_no_ttl_in_the_future` became plain tests
  at version 6 only. The first row is now named `delay_after_the_proposal_does_not_shorten_a_ttl_without_a_stamp`. None is weaker.
