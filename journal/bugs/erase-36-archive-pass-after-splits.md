# ERASE-36: the pass over the archive missed a short deadline after splits

`deadline_is_met_under_writes_deletions_splits_and_restarts` failed at the seed offsets 0 and 100. A resumed pass was meant to have less to do, but it could grow in two ways, and a backoff delayed its end.

| Cause | Evidence | Fix |
|---|---|---|
| Each new leader, child and retry selected the packs again. It found those whose payloads had been overwritten or moved since, and waited for another backup and its retention. | A shard deleted its 61 packs, and then began with four others. | The pass records up to 2,048 selected packs. `new_leader_adds_no_pack_to_the_pass` fails without that. |
| After a split during a pass, both halves demanded the deletion of all backups up to that split, instead of those up to the start of the pass. | With the first fix, offset 100 still failed while a child waited for backups. | The pass records its range, and all shards in it use the counter of the pass. |
| A control leader that has just restarted refuses all deletions for 10 s, which protects copies of the cluster. The collection of packs then backed off for up to 8 s more. | With both fixes, offset 200 failed after 179 refusals. They are logged as "shard 0 has no reachable leader". | The retries of erasure, pack collection and backups pause for at most 1/64 of the deadline. |

| Fixes | Oldest deletion at the end of a pass, in seconds, by seed offset |
|---|---|
| First | 0: 64; 100: failed; 200: 63; 300: 63 |
| First two | 0: 81; 100: 66; 200: failed; 400: 64 |
| All three | 74, 66, 81, 63, 64, 67 and 68 for 0 to 600 |

Each change also shifts the timing, and with it the node that the test restarts, so the rows do not isolate the gains.

**Wrong guess.** The narrower wake-ups after a change of the map were suspected. They are unchanged, and probably only shifted the timing.

**Also changed.** The second scan of a pass looks only for swept backups, so the relatives no longer check their removed packs for it.

**Not bounded.** A selection of over 2,048 packs is repeated after an interruption. Before cluster version 6, a new leader starts a new pass.
