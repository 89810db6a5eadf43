# A shorter outage after a start of all nodes

**Not merged.** The commit is "Poll five times as often during the start hold".

On 30 processes at 500 turns/s, the control group has a leader 0.3 s after the start. The data shards then wait for about 0.9 s, because the start is recorded, flushed,
confirmed, fetched and flushed again by loops with a period of 250 ms. The heartbeat among them has a period of 1.5 s at 300 nodes. The commit divides those periods by five for up to 10 s.

| Build, one run each | Longest gap of a client | Healthy after |
|---|---|---|
| f5579644 | 4.46 s | 5.7 s |
| 363c8d7d | 3.11 s | 4.2 s |
| A later one with the commit, in the test profile | 1.27 s | 2.1 s |

**What remains.** Four of the first 380 scenarios failed with it, and the others did not run.

| Scenario | Failure |
|---|---|
| `leftover_node_of_an_identical_snapshot_exits`, `drilled_node_stops_in_the_original_after_the_drill_took_ownership` | The original lacks a pack. In the first, the data shard of the copy needs seven terms for a leader. It then probably runs past the simulation's `erasure.restart_hold` of 5 s, and deletes the pack as in COPY-9. |
| `leftover_node_of_an_identical_snapshot_that_was_killed_early_exits` | The first commit after the start is refused, because the data shard has elected no leader. |
| `payload_without_a_readable_copy_is_reported_and_stops_no_backup` | A call reaches a node that does not lead the shard. |

After a start of all nodes, an election needs all five votes, so any second candidate spoils its term, and each failed term doubles the timeout. Simulated nodes that start together also tick together,
and the three failures share seed 0. The commit probably only exposes that. Give the voters distinct timeouts after a failed term, by their rank in the membership, and then run all scenarios.
