# Independent test of repairs, restores, joins and accepted losses

A model tester ran the programs of 2bcef0ed as separate processes, beside those of 86a5a7f and f5579644.

| Subject | Runs | Result |
|---|---|---|
| `token revoke` under 45 writers: small, large, streamed and pipelined commits, deletions and overrides of groups and of split namespaces, through each node, during splits, with 0 to 2 paused nodes | 12 rounds | No write of the old token followed one of the new token. |
| Joins with two archive services: full, 2 s and 4 s of latency, one service stopped or without its volume | 1 each | The node waited or joined as documented. `join_blocked` stayed for a while after the join, and the log of the waiting node did not end with the cause. |
| Joins with an archive that is not durable: stopped, full | 1 each | The node joined. |
| Joins in a mixed cluster with a full archive, rollback, `finalize` | 1 | Before `finalize`, nodes join without a marker. The manual did not say so, and now does. |
| Three of five nodes lost during splits and commits, `declare-lost`, and a restore from three services | 12 seeds, 4 at version 5 with survivors of f5579644 | All 24 groups were intact, and no restored value was older than its confirmed backup. |
| `erase`, `finalize` and `restore` from the fixtures of formats 4 and 5 | 4 full runs | The refusals were as documented, and no confirmed erasure left a file. One run met BACKUP-53, as did 3 of 8 shorter ones. |
| A lossy repair of a shard that halted under 86a5a7f, with a map of version 4 and of version 5 | 1 each | It was refused until version 6. Then `erase` left no file, and the backup was restorable. |
| The same under f5579644, during a rolling upgrade | 4 | Three met QUORUM-75. |
| `policy set` and `reset` | 29 commands, 15 concurrent pairs | As documented, but both commands of 3 pairs succeeded; `bugs/config-contradicting-keys.md` accepts that. A value that was set to its default follows its limit without a refusal. |
| S3 keys that end with a newline, against MinIO | 1 | The group was archived. |

| Finding | State | In f5579644 |
|---|---|---|
| [QUORUM-74](quorum-74-unapplied-split.md), a loss | Fixed | By reading |
| BACKUP-53: `take-ownership` writes its claim before the map stops counting as a copy. A restore before the next claim leaves that one foreign. | Open | Yes |
| QUORUM-75: halted replicas announce the failed entry only when they halt, and in `DescribeHalt`. The first repair thus counts too few. | [Fixed](quorum-75-repair-after-restarts.md) | Yes |

New tests cover the three conditions of BACKUP-51 (`backups/split_adoption.rs`, and a unit test in `selection/dropped_splits.rs`); none was run with its condition removed.
`restore_starts_shard_empty_without_warning.py` passes, and fails with f5579644.

Not tried: `declare-lost` with failing disks or partitions between processes, revocation with TLS or in a mixed cluster, and a backup of format 4 on several services.
