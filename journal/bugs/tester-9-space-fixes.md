# The fixes of SPACE-24, ERASE-48, ERASE-49, PLACEMENT-24 to 26 and ZONE-8

A model tester ran these on 32c8d912. "The previous build" is the one before 5f9f7129.

## SPACE-25 | promise | At 90%, the second outage of a node leaves the cluster unhealthy with all nodes up, and does not give its replicas back

**Promise.** G6, O1 and repairs.md: `repair_lacks_space` lasts until "the failed node returns", and after that return the cluster verifies the remaining copies "and is healthy".

**Trigger.** Six nodes at 95%. One is down for longer than `cluster.failure_timeout` while clients commit small values, and returns: healthy, with 9 moves open. The same node then does that again.
`status` stays unhealthy with "restart the failed nodes", although all are up and no copy is missing. In four runs, the node had 0 to 5 of its 10 replicas. `node restart` and an upgrade wait for health, so neither can start.

**Cause.** The open move is substitute → node. At the second failure, `ShardAssignment::start_move` (tiermem-control/src/assignment.rs:67-70) takes the node for the target of an unfinished move, forgets it,
and records substitute → substitute. The node has half of the copies of the shard, but is the source of no move. So `list_reversible_moves` (outages.rs:109) does not give its replica back, and
`list_deferred_sources` (tiermem-migration/src/former_holders.rs:96) never verifies it. That redirection assumed that a move is short; since 5f9f7129 it stays open in a healthy cluster.
By the code, `get_holder_zones`, `EarlierPayloads::collect` and `is_node_replaced` omit that node too.

**Earlier builds.** A regression of 5f9f7129: the previous build is healthy after both outages. 95fe88a6 is unhealthy after the first (SPACE-24).

**Fix to try.** Keep a redirected target as a source of its own (node → substitute), and drop a move whose source is a replica again.

Script: zones/second_outage_leaves_copies_unverified (deterministic)

## SPACE-26 | promise | After the return of a failed node, its substitutes duplicate their segments until the cluster refuses commits

**Promise.** G6 and repairs.md: the last 10% of a node are left to commits. P15: commits are refused only if the tier is full.

**Trigger.** Six nodes at 91%. One is down for longer than `cluster.failure_timeout`, clients fill the others to about 98%, and the node returns. Nothing is deleted or overwritten.
Within 30 s, and without a commit, three to five of the others grow from about 98% to 101-106%. Then 13 to 20 of 20 commits of 1,000 bytes were `TIER_FULL` in three runs, while `status` had `healthy: true`. That was unchanged 40 s later; some deletions and `erase` ended it. The control passes. From 96%, they grew by up to 4.5 points.
The former member of SPACE-25 likewise grew from 95% to 104-106%.

**Cause.** `collect_references` (tiermem-holder/src/reclaim.rs:110) knows only the local replicas, so `assess_segment` (tiermem-holder/src/compaction.rs:304) counts the copies of a former shard as garbage.
A node that is short of space compacts each segment that mixes both kinds, and requests that only from its own shards (line 259). Their payloads are copied to new segments, but the former shard
refuses the release of the old one for as long as its move waits. So the node stores those payloads twice, and nothing frees the old segment.

**Earlier builds.** A regression of 5f9f7129: on the previous build the five nodes shrink by 1 to 3 points, and no commit is refused.

**Fix to try.** When the compactor reads the directory, skip a segment with a payload of a shard that this node has left, while the map has a move of that shard. If it has real garbage, rewrite it whole, as an erasure does.

Script: zones/substitutes_fill_tier_after_return (deterministic)

## ERASE-54 | hang | Before `upgrade finalize`, the return of a failed node at 90% blocks every erasure while `status` is healthy

**Promise.** E1, E2, and the changelog: "Repairs and erasures end among nodes that are 90% full". The manual does not say that this needs `finalize`, and 5f9f7129 removed the row of erasure.md that explained the message.

**Trigger.** Six upgraded nodes at 95%, at cluster version 6 (from 95fe88a6, one run) or 5 (the script). One node is replaced, and returns. `erase` times out with "waits until the shards have moved the live payloads",
and `status` has `healthy: true`, without `repair_lacks_space`. At version 6, the deleted values were still in the segments, and after `finalize` the erasure ended in 15 s.
In the same state, a rollback stalls: after the first node ran 95fe88a6 again, the cluster was unhealthy, and it still was after the last. `node restart` waits for health there (U1). All values stayed readable.

**Cause.** `has_only_deferred_moves` (tiermem-migration/src/repair.rs:147) needs no cluster version, but the local rewrite needs `FORMER_MEMBER_ERASURE` (tiermem-holder/src/erasure/segments.rs:132).

**Earlier builds.** 95fe88a6 waits too (SPACE-24), but reports the cause. So does the previous build at version 5: it stays unhealthy with `repair_lacks_space`, which the script accepts. Only the missing report is new.

**Fix to try.** Report `has_only_deferred_moves` only from version 7, and restore the row of the manual with the remedy `upgrade finalize`. That also makes the health before a rollback that of the old build. It is the least of these finds.

Script: zones/returned_node_blocks_erasure_before_finalize (deterministic; needs `TIERMEM_RELEASED_BINARY`)

## Are the changed tests as strict as before?

This is from reading them; the model tester ran none.

| Test | Judgement |
|---|---|
| `is_healthy` of the simulation | **Weaker once any member of a shard is at 90%**, and the same below. It trusts the server's `has_only_deferred_moves`, which needs only one exhausted member, and not that the copies lack space. A move that is stuck for another reason then passes the final check of every scenario and random run. Durability is checked as before: the auditor reads each copy itself, and requires three holders. Keep `pending_repair_count == 0` in those final checks, and use the new count only where a scenario expects deferred moves. |
| The scenario of SPACE-24 | Stricter on G6, on the real `status` and on damage. It no longer requires the end of the move, also not after its deletions, because of `is_healthy`. It has one outage, 100 kB of late values and no check of used bytes, so it sees neither SPACE-25 nor SPACE-26. |
| The scenario of ERASE-48 | Stricter: it keeps its checks, and adds `check_no_new_holders`. A drain still has to end. |
| `repair_among_full_nodes_selects_a_holder_with_space` | The three removed cases tested the withdrawn rule, and "move waits" equals "drain waits". No case was added for the rewrite on a former member. |
| `scrub_replaces_a_truncated_segment` | Stricter: it also requires `damaged_file_count` to rise. |
| `target_changes.rs`, `partial_outages.rs` | The same steps and assertions in the existing tests. |
| ZONE-8 | Only new tests. The script passes if `can-stop` fails for any reason. |

## What held

- With copies on former members and a healthy `status`: the loss of three different pairs of nodes, and of two zones in turn (9 nodes), left every checked value readable. `can-stop --zone` approved each zone.
- Deleted values and trimmed records were in no file after `erase`: after one outage, after two, after four splits, with three zones, and with a truncated segment on a substitute. `status` reported that truncation.
- The join of a node with space ended all open moves.
- A rollback from this build to 95fe88a6 with open moves, a second upgrade and `finalize` kept all values.
- 300 random sequences of pins on objects, groups and namespaces, reads, commits and moves ended on the expected tiers. On the previous build, 5 of them showed PLACEMENT-25.

## Leads without time

- ZONE-8 and the restore of 7d7c8928 were only read, and the hold of a move (PLACEMENT-26) was not checked. No drain and no concurrent load was run.
- `endangers_planned_stop` groups nodes by their end time, so a second `can-stop --defer-repairs` for one node of an approved zone should remove it from the guard. It also counts a crashed draining node as present.
- `can-stop --wait` does not retry the new `CONFLICT` of `PlanStop`.
- With a corrupt directory in a segment of a former member, `compact_segment` marks the damage only in the local shards, and no member at 90% replaces the copies. An erasure may then wait without a limit.
- A former member never replaces its own damaged copy, so one truncated segment kept the cluster unhealthy, at `survives` 1, for the remaining 40 s of that run.
- The duplicates of SPACE-26 can fill the reserve that the local rewrite of an erasure needs. A stalled move of the balancer should cause them too.
