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
| `prepare_removal` discards a child that the map of the node lacks. | Simulation with four seeds: an isolated voter misses a split and its removal from the parent. | After the partition, it had the child when the parent was gone. The test did not force `Removed` to precede the new map, so the lead stays open. |
| `download_skipped_child` revives an empty voter from any sender. | Read | It needs a local parent with those keys, which a wiped node lacks. `wiped_nodes_that_join_with_an_old_map_do_not_revive_a_child` covers it. |
| A node that joins during a split never downloads the child. | Read | It is a learner of the child, and votes only after it has caught up. |
| A snapshot of the control group does not adopt its map. | Read | `load_range` adopts it. |
| One halted replica stops its shard after a power loss. | Read | True, because that election needs all five. The manual now says so. |
