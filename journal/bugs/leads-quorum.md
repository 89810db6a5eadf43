# Leads on quorums, membership and splits

| Lead | What was done | Result |
|---|---|---|
| A resumed parent deletes the packs of its child. | Simulation | QUORUM-32 |
| Outdated nodes with an unchanged `--join` stay unavailable. | Simulation, script | QUORUM-33 |
| `is_drained`, and the script of QUORUM-21 | Simulation | QUORUM-34 |
| `shard repair` | Unit tests | QUORUM-35 |
| A second quorum deletes the packs or replicas of the real one. | `quorum_of_former_voters_deletes_no_pack_or_replica` | It deletes no pack. For the replicas, see the notes on QUORUM-37. |
| Reports from different moments cause an accepted loss. | Unit test | Part of QUORUM-38 |
| A rollback reuses IDs, tokens or group versions. | Read | `Resume` continues from the newest map and skips versions; scenarios cover shard IDs and versions. |
| `Removed` discards the upper half of a parent that has missed its split. | Read | `prepare_removal` first fetches each child in the map of the node. A child that this map lacks is an open lead. |
| `prepare_removal` discards a child that the map of the node lacks. | Simulation with four seeds: an isolated voter misses a split and its removal from the parent. | After the partition, it had the child when the parent was gone. The test did not force `Removed` to precede the new map; see below. |
| `download_skipped_child` revives an empty voter from any sender. | Read | It needs a local parent with those keys, which a wiped node lacks. `wiped_nodes_that_join_with_an_old_map_do_not_revive_a_child` covers it. |
| A node that joins during a split never downloads the child. | Read | It is a learner of the child, and votes only after it has caught up. |
| A snapshot of the control group does not adopt its map. | Read | `load_range` adopts it. |
| One halted replica stops its shard after a power loss. | Read | True, because that election needs all five. The manual now says so. |
| `Removed` precedes the map with a child. | Simulation in which the removed voter reaches only one peer | QUORUM-56 |
| `healthy` is true while a learner is dead. | Unit test | STATUS-12 |
| `upgrade finalize` is refused just after `healthy`. | Real processes, simulation | QUORUM-60 |
| A cluster of version 4 stays unhealthy after an accepted loss and three joins. | 12 runs on real processes | All 6 with archived values became healthy. Of 6 with fresh payloads, 4 did not; `status` named groups with lost payloads, as documented. |
| QUORUM-52 remains with three survivors. | Read; `outdated_control_survivor_confirms_no_accepted_loss_of_a_data_shard` | A resuming group makes no progress without a paused survivor. The test passed without a change. A control survivor that is paused just before the end of its own acceptance was not tried. |
| QUORUM-50 remains in a full archive. | Read, not run | Probably true: `take-ownership` then leaves no trace in the archive, so the snapshot cannot learn of it. The manual warns of accepting a loss in a snapshot. |
