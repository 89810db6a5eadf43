# Migrations, placement and copies on former members

A model tester ran these on 1ef33200.

## DISK-23 | wrong answer | While a drain waits for space, the damage that the scrub finds on that node reaches no shard, so `survives` is too high and `can-stop` approves a stop that makes values unreadable.

**Promise.** M4: `can-stop` exits with 0 only if every payload keeps a readable copy. G10, G13 and O1: the scrub finds damage so that it is repaired, and `status` says what the cluster survives.

**Trigger.** Six full nodes, and the drain of one waits for space. Bits change in its segments, and its scrub logs each of them as corrupt. 15 s later, `status` has "0 damaged files found" and "survives the failure of any 2 nodes",
and `can-stop` approves two other nodes. After their stop, 8 of 181 values were unreadable; with three corrupt segments, 2 of 182. Without the drain, the same damage is counted and repaired, and all values stay readable.
`status` is degraded by the drain in either case, so it gives no sign that the node has no intact copies.

**Cause.** `report_damage` (tiermem-holder/src/check.rs:203) tells only the local replicas, and the node has none. 5f9f7129 lets the leaders ask a former member for its damaged segments, but `list_deferred_sources`
(tiermem-migration/src/former_holders.rs:99) selects only nodes that are up, which excludes a draining one. `check_former_holder` tests only that the files exist, so `count_min_copies` counts the corrupt copies.
By the code, the urgent repair and the check of `declare-lost` count them too, and so it is for the node that SPACE-25 leaves out of the moves.

**Earlier builds.** No regression: 95fe88a6 showed it in 2 of 3 runs, and this build in each of 3 runs with damage. The script passes if the two stopped nodes share no value with the draining one.

**Fix to try.** Run `verify_next_page` for every running former holder, and keep `list_deferred_sources` only for the health of the shard.

Script: zones/scrub_of_draining_node_reports_no_damage (deterministic)

## ERASE-57 | hang | While a drain waits for space, one segment of that node with a damaged header and directory blocks every erasure, although its values have two intact copies.

**Promise.** E1, E2 and G10. The exceptions of erasure.md do not include a drain or a damaged copy, and ERASE-49 only makes such an erasure slow. DISK-20 needs the loss of the last copy.

**Trigger.** Six full nodes, and the drain of one waits for space. In one of its segments, a bit changes in the first header and one in the trailer. A small value of any group is deleted. `erase` then times out after 70 s with
"waits until the shards have moved the live payloads out of 1 segments", and `status` names no damage. Without the damage, it succeeds.

**Cause.** Without a readable directory, `compact_segment` (tiermem-holder/src/erasure/segments.rs:274) proposes `MarkDamaged` only to the local replicas, of which there are none, and requests no rewrite. The pass waits for that segment without a limit.
By the code, marking it would not suffice: `plan_additions` (tiermem-placement/src/planner.rs:303) lets a former member replace its copy only for `CompactForErasure`, and the members have no space. An earlier model tester had read this as a lead.

**Earlier builds.** No regression: on 95fe88a6, that erasure also hangs without the damage (ERASE-48). This build showed it in 3 of 3 runs, one of them with seven nodes.

**Fix to try.** Mark the segment in all shards of the map, and let a running former member replace its own damaged copies, which needs no further space.

Script: zones/corrupt_segment_of_draining_node_blocks_erasure (deterministic)

## What held

The load average was about 35 to 50 on 32 cores, so no latency was checked.

- **History check:** eight runs with new seeds had 335,628 calls and 151,247 acknowledged commits, and no lost write, wrong read, leak or exit of a node. They had kills, pauses, partitions, power losses, wiped, rolled-back, frozen and corrupt disks,
  archive faults, wrong clocks, joins and drains. They included a full tier, large uploads with bursts, three zones, TLS with a tenant and a restore, and the probes `aging`, `parts` and `pressure`.
  In one run, a namespace search timed out in `search_steps`, probably by SEARCH-38. A ninth run is not counted: its operation `policy` set `archive.durable = false`, which the placement probes do not model.
- **Placement of each object against a model:** 2,011 random sequences with 8,769 checks, of pins and latency targets at three scopes, moves, reads, searches, imports, trims, deletions and prefetches. The groups had up to 17 MiB, or a trace of 1,100 commits.
  One of the three runs had restarts, erasures and a target for a kind. Two checks failed; see the first lead. A fourth run with an archive pin for a kind is the second lead.
- **Streamed searchable values, ranges and trimmed traces under migrations:** four runs with about 5,600 commits and 14,000 checked reads and searches, beside moves, pins, erasures and archive faults, and then an export and an import. No result differed.
  One run switched nodes between 95fe88a6 and this build 15 times. Two had three archive services, and wiped two disks at once 11 times.
- **Copies on former members at 93%,** after the return of a node and during a drain: 13 erasures, beside kills, pauses and splits, left no deleted value or trimmed record in a file of a node. All values stayed readable, also after the loss of two nodes in the healthy state.

These three checkers were not tested with injected anomalies. Under continuous load and faults, `erase` often exceeded a `--max-wait` of 20 to 90 s; only its successes were checked.
Of the promises that the history check omits, these runs added only parts of M4, G13, P11, R5 and U1.

## Leads

- A `move` to NVMe "counts as a use of every payload", but leaves the idle time of the group. If a pin of one object then ends the hold, a group that was imported as 100 days old returns to the archive at once, with all objects (seen twice). The manual allows both readings.
- With `policy.targets.blob = "archive"`, a new blob beside another kind stayed on NVMe with the reason `pinned` (107 failed checks in one run). `get_pass_time` delays it on purpose, but placement.md says only that an archive pin uploads "at once".
- DISK-23 should also hide the damage from `declare-lost` and from the urgent repair (read).
- Each `move` scans the whole garbage queue of its shard, and after a change of an object target it can wait for the large deletions of other tenants (read).
- In a healthy cluster with open moves, `can-stop` counts the former members as holders, so it may refuse a zone with two members and one former member for as long as the moves wait (read).
