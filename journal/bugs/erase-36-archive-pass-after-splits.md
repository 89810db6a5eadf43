# ERASE-36: the pass over the archive missed a short deadline after splits

`deadline_is_met_under_writes_deletions_splits_and_restarts` failed at the seed offsets 0 and 100. A resumed pass was meant to have less to do, but it could grow in two ways.

| Cause | Evidence | Fix |
|---|---|---|
| Each new leader, child and retry selected the packs again. It found those whose payloads had been overwritten or moved since, and waited for another backup and its retention. | A shard deleted its 61 packs, and then began with four others. | The pass records up to 2,048 selected packs. `new_leader_adds_no_pack_to_the_pass` fails without that. |
| After a split during a pass, both halves demanded the deletion of all backups up to that split, instead of those up to the start of the pass. | With the first fix, offset 100 still failed while a child waited for backups. | The pass records its range, and all shards in it use the counter of the pass. |

**Wrong guess.** The narrower wake-ups after a change of the map were suspected. Both defects are older than those, which only shifted the timing.

**Also changed.** The second scan of a pass looks only for swept backups, so the relatives no longer check their removed packs for it.

**Not bounded.** A selection of over 2,048 packs is repeated after an interruption. Before cluster version 6, a new leader starts a new pass.
