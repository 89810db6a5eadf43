# The operator's tools

A model tester ran `can-stop`, `node restart`, drains, export and import, and the commands of the Helm chart on 3da70ed5.

## ZONE-8 | promise | After `can-stop --defer-repairs` has approved a zone, the balancer moves a third voter into it, so the approved stop ends the quorum of the data shards.

- Promise: M4, and "Restart with your own tools" in docs/operations/upgrade.md.
- Trigger (plain use): three nodes join one of two zones. `can-stop --zone rack-2 --wait 5s --defer-repairs 30m` right after the join exits with 0 and records the planned stop.
  About 1 s later, a shard has three voters in that zone. After the SIGTERM, 100 of 100 reads fail with `UNAVAILABLE`. 8 of 9 runs (in the other one, `can-stop` came after the moves and refused); the control passes.
- Scope: the approval must precede the moves, which in this small cluster leaves about a second after the join. Three zones are safe, because no move gives a zone a third voter.
  From the code, any three approved nodes of a cluster with fewer zones are exposed for as long as a growth or a drain has moves left to start.
- Cause (read): `crates/tiermem-control/src/balancer/mod.rs:294` (`is_available`), `balancer/replicas.rs:98` and `select_target` in `balancer/repairs.rs` ignore `has_planned_stop`, so a node that is about to stop is a target.
  `crates/tiermem-proto/src/stop_obstacles.rs:60` sees only the current voters and learners, not the moves that the map already has.
- Elsewhere (read): `node restart` uses the same check and the same planned stop, and its command may take minutes before it stops a node. It also plans its batches once (`planned_stop/restart.rs:62`), so a zone that
  gets a third voter later waits for `--zone-timeout` in place of a restart one by one.
- 95fe88a6 has it too.
- Fix to try: start no move that gives a shard a third member with a planned stop. Apply `PlanStop` only if no shard has over two such nodes among its replicas and the sources of its moves, or repeat the check after `PlanStop`.
- Script: zones/balancer_moves_voters_to_planned_stop (race)

## What held

No run lost an acknowledged write or gave a wrong answer.

- **`can-stop`:** random sets of one to three nodes, asked during kills, wipes, pauses, splits, joins, drains, drains of dead nodes and deferred repairs, under writes. Each approved set was stopped at once, and the data
  stayed readable and writable. It refused for the 45 s of the test while the archive sent truncated bodies.
- **`node restart`:** three zones under load, without a client error. Also the upgrade from 95fe88a6, a rollback, a second upgrade and `finalize`, with drains in between.
- **Drains:** of nodes that had just joined, were dead, had a corrupt or deleted segment, or had lost their index and log; with the archive down or full; of all five founders, followed by a kill of all nodes
  before `declare-lost`, also with one founder that had missed everything.
- **Export and import:** 164 random groups with extreme names, sizes, offsets, search fields, tags, targets and TTLs were equal after an import, after `--overwrite` of other content, and after killed imports with
  paused nodes and a request quota. 176 exports of five busy groups succeeded during restarts, kills, drains, moves and erasures; each fourth was imported, and was current and consistent.
- **Helm chart,** rendered and run in network namespaces with an own CA and with the symbolic links of projected volumes: the install, the commands of `kubectl exec`, rolling updates that wait only for
  readiness, zones that appear in an update, growth, a shrink, a restart of all pods at new addresses, a restore with `init=false`, and the init job after it. `false`, 0 and large numbers in `config` are rendered correctly.
- **Only on 95fe88a6,** before the build was ready: `can-stop` refuses within 10 s of a killed, paused or emptied archive service (within 5 s if one of two is killed or emptied), and beside a cut-off node of an idle cluster. Streamed
  uploads of 12 MiB survive the drain of all their holders. Search fields at the size limit are imported. An import with archive pins works while the archive is down or not durable.

## Leads

- An open download that nobody reads keeps `node drain` at "holds 0 replicas and 82 MiB" for over 60 s, while `status` is healthy and names no cause. The drain ends after the download is closed. Whether a slow
  reader can prolong that without a limit was not tried.
- The outdated batches of `node restart` (see ZONE-8): once, on 95fe88a6, it ran no command for 60 s after a growth. The cause was not confirmed.
- The loop of "Restart with your own tools" never cancels its planned stops. After the last zone, all nodes have one, so a real failure in the next 30 minutes is not repaired, and a stopping leader
  can no longer tell which voters stop with it (read only).
- A rerun of an import that has exited with 1 for a missing pin exits with 0, and the pin is still missing (seen on 95fe88a6).
- `image.tag: 1.10` in a values file is rendered as `1.1`; the schema could demand a string.
- The runbook for a failed node advises `declare-lost`. For a pod of the StatefulSet, that name cannot return, which presumably blocks all later rolling updates (not run).
