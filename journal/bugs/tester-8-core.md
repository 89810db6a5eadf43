# The core: disks, the log, zones, quorums, and repairs in a full tier

The report of a model tester. Paths are under `crates/`. The causes were read in the code, and the controls agree with them.

## ERASE-48 | leak | A drain that waits for space blocks every erasure, and deleted data stays on the draining node

- **Promise:** E1 and E2. erasure.md lets only a down node, a down archive, a copy or a hold delay an erasure. Here all nodes run.
- **Trigger:** plain use. The nodes are over 90% full (`archive.durable = false` in the script), and the operator drains one. Its replicas move, and its copies wait
  with `repair_lacks_space`. A drain cannot be cancelled. From then on, `erase` fails with "node node-2 waits until the shards have moved the live payloads out of 29 segments",
  and the deleted value stays in a segment of that node. It ended only when two nodes were added. Without the drain, the same full cluster erases in about 10 s.
- **Cause:** the erasure asks for a compaction of the segment (tiermem-holder/src/erasure/segments.rs:71). The draining node is not eligible, so it cannot rewrite its own copy, and
  `lacks_space` (tiermem-placement/src/planner.rs:289) excludes all other nodes, because `can_defer` (:287) ignores `goal.compacted`. The sender already exempts
  compactions (tiermem-migration/src/copy.rs:250), but the planner selects no holder. A node without the replica takes all its segments for erased
  (tiermem-holder/src/erasure/replicas.rs:194), so by the code any deletion in the cluster waits.
- **95fe88a6:** It has the bug too (1 of 1). This build: 3 of 3, and one earlier probe; the control passes.
- **Fix to try:** let the compaction of an erasure use the last 10% and the reserve, as an urgent repair does. Since that needs space for all data of the node, also let a
  former member rewrite its own segments, or ask the shard leader which of its groups have deletions.
- Script: zones/stalled_drain_blocks_erasure (deterministic)

## SPACE-23 | hang | Above 80%, a repair retries one full node without an end, although another member has space

- **Promise:** G3, G5 and G6. The runbook says that a node with a replaced disk "copies its data from the others, and then becomes healthy".
- **Trigger:** ordinary faults. All nodes are over 80% full, and one has no space left, here because other files fill its file system. The disk of another node is replaced.
  Some payloads then keep two copies, and the cluster stays unhealthy, although the replaced node and two others are below 90%. `status` blames "the last 10%".
  A random run with seven nodes ended in the same state without foreign files: earlier repairs had filled the selected node, and a wiped node stayed at 83%.
- **Cause:** the ranking of holders (tiermem-placement/src/planner.rs:310) has one class, `full`, for everything from 80% to no space at all, and then decides by a hash of the group.
  `exhausted` excludes a node only if the copy can be deferred (:287), which the copy in a damaged file, or a single copy, cannot. `avoided` is empty among equal capacities
  (holder_space.rs:49). The retry selects the same node. By the code, the urgent repair of single copies has this too, and a node above 90% gets copies that G6 excludes.
- **95fe88a6:** It has the bug too (1 of 1 with the final script; four runs without its rate limit passed). This build: 2 of 3 with the final script, and 4 of 4 with drafts.
  The runs that left a node below 80% did not show it, and the script now reports that as a failed set-up. Three controls passed.
- **Fix to try:** rank `exhausted` nodes after the other `full` ones, those without any space last, and prefer the node whose copy is damaged. After `TierFull`, try the next candidate.
- Script: zones/repair_insists_on_full_node (race)

## SPACE-24 | hang | At 90%, the return of a failed node leaves the cluster unhealthy without an end, and blocks every erasure

- **Promise:** G5, G6, E1 and E2. repairs.md says that `repair_lacks_space` lasts "until there is space, the failed node returns, or you add nodes", and `status` advises to "restart the failed nodes".
- **Trigger:** one ordinary fault. Six nodes are 95% full. One is down for longer than `cluster.failure_timeout`, clients commit 100 values of 1 kB, and the node returns with its disk.
  All nodes then run, but `repair_pending` and `repair_lacks_space` stay, and `erase` fails on nodes that have never failed. Two of two random runs of outages near 97% ended in that state too.
  Without the commits, the cluster is healthy at once, and `erase` succeeds.
- **Cause:** the returned node gets its replicas back whatever its space (tiermem-control/src/balancer/repairs.rs, `select_change`). The substitutes are then former members, and the copies
  that they have got meanwhile must move. `can_defer_copy` holds for those, so no member at 90% takes them (tiermem-placement/src/planner.rs:287), however few bytes they are.
  The erasure then waits as in ERASE-48. By the code, a move of the balancer whose target reaches 90% ends in the same state, and `node restart` waits for health.
- **95fe88a6:** It has the bug too (1 of 1). This build: 3 of 3; the control passes.
- **Fix to try:** do not defer the copies on the substitute of a reversed move: they are commits, for which the last 10% are kept. Or keep the substitute while the returned node has no space for them.
- Script: zones/returned_node_leaves_copies_on_substitute (deterministic)

## What held

Five runs of the history check, on 5 to 9 nodes in three zones, had no violation: 185,276 calls, 46,294 acknowledged commits, 410 refusals by a full tier, and 121 faults and joins.
One run had TLS, one power losses that drop unsynced blocks, and one a full tier. Each ended with reads after two wiped disks.

- These faults were added to it: zone outages and cuts (4), restarts and wipes of a further node during a zone outage (7), hung fsyncs (3), a deleted index, log or segment directory (3),
  read errors (2) and blocked client ports (2). Those are few runs of each.
- A check of late writes was added: 9,731 appends with timeouts from 1 ms kept the order of their client, and no refused one was applied.
- The checker detected each injected anomaly for which the history had a call. The new check was not tested in that way.
- Three times, health took over 30 s to return, with an erasure behind its deadline of 90 s (probably ERASE-35).

In full tiers without a durable archive, no read returned a wrong value, and no value was lost:

- A node that returned without commits in between, and a wiped node without a full peer, became healthy, and `erase` succeeded.
- A waiting drain finished after two nodes had joined.
- A zone returned after a short outage, and after its complete replacement. When `status` first tolerated another zone, that zone was stopped, and all values were readable.
- When the survivors of a zone outage had no space left, `status` said "no further failure", and one more stop did make values unreadable until the nodes returned.

In a tier with space, no value had a single copy 12 s into each of four successive zone outages (`failure_timeout` of 18 s).

Not checked: G9, G12 to G16, the limit on moves of G6, M6, M7, A4, A5, S5 to S7, S9, and the sections L, R, U and O. Nor were mixed releases or wrong clocks.

## Leads

- SPACE-23 should also keep single copies from being doubled in a zone outage. One run had single copies beside a node at 86%, but two attempts at a script found none that a voter had space for.
- `can_catch_up` (tiermem-node/src/cluster/stored_files.rs) counts learners and former members as voters, and checks no shard that the node is leaving. During a move, three holders with read errors at a start
  might therefore all skip their blocks, as in DISK-16 (read).
- `compact_segment` (tiermem-holder/src/erasure/segments.rs) reports a corrupt segment only to the local replicas, so one on a former member may block an erasure (read).
- Nodes of equal capacity fill unevenly under a bulk load, because commits prefer the fastest holders: commits were refused while nodes were at 33% and 100% (seen on a busy machine).
- Repairs of damaged copies took other nodes from 100% to 103% of their space for commits, although those payloads had two readable copies (G6; seen).
