# Finds of a model tester in the fixes of quorums and zones (875bbcdd..322ff612)

## QUORUM-98 | promise | After the failure of one of three zones of four nodes, healthy nodes of the other zones count as slow.

- Promise: G14 (only a node above three times the latency of its peers is slow). A regression of the fix of QUORUM-90 (d36cdd21).
- Trigger (an ordinary fault): 12 nodes in three equal zones, with a round trip of 20 ms between any two zones. One zone fails. Once it is down, two of the eight other nodes get `node_slow` ("network round trips took 22.8ms, against 1.8ms on its peers; check its network and its CPU, or drain it"), and pass on all leaderships, while a third of the cluster is already missing.
- Cause: `crates/tiermem-control/src/slowness/mod.rs:307` (`list_probe_peers`). In the ring of the 8 remaining nodes, the offsets are 2 and 3. The outer nodes of a zone then have two peers in their own zone, and the inner ones have one. `compute_score` (`score.rs:71`) gives the former the latency within a zone and the latter that between zones, and `find_excess` compares the two.
- 3 of 3 runs; the control passed twice. 95fe88a6 and the build before these commits pass. Two zones of four nodes show it with no fault at all (one run; before these commits, no node was slow throughout).
- Elsewhere (computed, not run): zones of 5+3, 6+3, 5+2+1 and 6+2+1 nodes with adjacent IDs. Many other unequal layouts had it with the old ring too.
- Fix to try: compare like with like. Score round trips, transfers, copies and appends only over peers in other zones, if a node has two or more of those.

Script: zones/zone_outage_marks_healthy_nodes_slow (deterministic)

## Replaced tests

| Test | As strict? |
|---|---|
| `paused_nodes_cause_no_stale_read` | Stricter than at 875bbcdd, which retried after any stall. Still weaker than at 95fe88a6, which never retried. It checks only the shards without a leader, so a stalled shard with a leader is excused if another has a core; the core of any one replica suffices. Read only. |
| Three scenarios of `prepared_losses.rs` | Yes. Their assertions are unchanged, and the other participants are off until the marker is deleted. Read only. |
| `SimulatedClient::call` | Yes for the history check: `is_unknown` is unchanged, and both errors mean no effect. Slightly weaker for a test that expects `Unavailable`, because an early refusal now hides a `NotLeader` that lasts until the timeout. Read only. |
| `finalize_ends_accepted_loss` | Yes. The option affects only the set-up. It passes, and `finalize` times out in it, as with the old script on 95fe88a6. |
| `rolled_back_survivors_repeat_accepted_loss` | Yes. The option affects only the set-up, and the trigger runs no command. It passes. |
| `restart_after_failed_fsync_trusts_page_cache` | Yes. It repeats only the shrinking, and fails its set-up if that never succeeds. Read only. |

## What held

- `declare-lost` without an option after a power cut that destroys one node: with one and three archive services, through a node that had been stopped earlier, in a partly upgraded cluster, and after `finalize`.
- Random kills, pauses, blocked ports, drains and joins under a checked load, followed by a stop that `can-stop` permits: 7 stops, of which 4 in a cluster whose nodes change between 95fe88a6 and this build. No read failed.
- 9 further permitted stops during a slow drain, beside a failed zone, a planned stop of a zone, or a failed former member. One after the loss of an archive with cold and warm packs.
- A zone outage in a partly upgraded cluster, a rollback during it, the upgrade, `finalize`, and another outage with a control election: no error and no wrong answer.
- Cores end within about 2 s after two paused, killed or hung nodes return, idle or loaded, also after the restart of a third.
- A zone with blocked inbound connections under load, a zone with blocked client ports, a partition and its end, and one-way cuts from the control leader to four nodes.
- One run of the history check with 6 nodes in three zones: no violation.
- The failover of two nodes with fsyncs of 150 and 400 ms took at most 2.4 and 4.2 s (before: 1.5 and 3.2 s). One run each, on a busy machine.

## Leads

- QUORUM-83: with all nodes paused for 250 of every 290 ms, the slowest failover took 21.8 s, against 23.0 s before the fix (p90: 8.8 against 17.6 s). One run each.
- With an archive that is not durable, each `declare-lost` without a control leader needs `--assume-no-other-quorum` (seen), but `status` prints the command without it (seen). That refusal precedes `require_no_other_quorum`, and the option skips it, so the operator never learns of unanswered or unknown nodes that the archive does list (read only).
- A former member with a hung disk counts as confirmed, because the check reads no bytes (read only).
- A leader with a blocked client port returns a shard to a preferred leader with slow log writes, which may pass it back (read only).
- Not run: abort markers, the backlog limit under a high load, the limit of moves, and a former member that is wiped.
