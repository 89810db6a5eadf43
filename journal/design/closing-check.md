# The closing check

A model tester who wrote none of the product checked the release build of 15c30631, with the unchanged programs as separate processes.

- No recorded history had a lost write, a stale read, a mixed read or a misordered trace.
- Searches gave two kinds of wrong answer, and one false refusal; see [Findings](#findings).
- With saturated CPUs, five of the nine parts failed their limit of 150 s for a healthy status. All five missed the erasure deadline of 90 s, which is the open ERASE-35.

## Promises

| Source | Promise | Checked by |
|---|---|---|
| Brief, P1 | An acknowledged write survives two machine failures and any migration. | All parts; `history` reads everything again with two disks wiped |
| Brief, P2 | No read is older than an acknowledged write or an earlier read. | The real-time order of the versions of each group |
| Brief, P3 | Traces keep their order, without gaps or duplicates. A retry returns the first result. | Offsets and checksums of all records; repeated request IDs |
| Brief, P4 | A read sees one version of its group, also during a migration. | Each read equals the model at its version. |
| Brief, P5 | A full tier refuses explicitly, and a refused write has no effect. | `history` with small tiers; `chaos` |
| Brief | Idle data moves to cheaper tiers. | The placement of each idle group at the end of `history` |
| P6 | A node with an old or empty disk catches up before it votes or answers. | P1 to P5 under wipes and rollbacks |
| guarantees.md | Any number of machines may lose power together. | `interfaces` |
| guarantees.md | All shards serve without two nodes or one zone, also if a further node then restarts empty. | `interfaces`: 24 commits must succeed within 30 s during each kill, pause and partition. |
| guarantees.md | Damaged files cause no wrong answer, and the cluster becomes healthy again. | `chaos`; the health limit of all parts |
| search.md | A search sees every acknowledged commit, no deleted or replaced object, and one version of each group. Scores, order, filters and paging follow its tables. | `interfaces`: each result is compared with brute force. |
| http.md | Any node accepts any request. `ETag`, `If-Match`, `If-None-Match` and `Range` are exact. An error that is "not applied" has no effect, and a request ID applies once. | `interfaces`: single attempts at random nodes |
| typescript.md | The client routes, retries and reports errors as the others do. | `interfaces`: the same model, on the same groups |
| Manual | TTLs, listings, overrides, token revocation, erasure, backups, restores, rolling upgrades and rollbacks | `history`, `restore`, `upgrade` |

## Method

| Part | Clients | Faults |
|---|---|---|
| [`interfaces`](../../python/checks/interfaces/run.py) | Python, HTTP and TypeScript; 400 of 1,200 groups cool together about every 20 s. | Two nodes, and a zone, are each killed, paused, partitioned, wiped, rolled back and cut from power. All nodes lose power three times. A shard splits before each of the 16 faults. |
| `history`, `restore`, `upgrade` (a checker outside this repository) | Python and plain gRPC | Random overlapping process, disk, network and archive faults, with splits, backups and other operator commands |
| `tiermem-verify chaos` | Rust | Its 27 kinds, on two saturated cores |

A power loss drops the page cache, and 10% to 100% of the unflushed blocks of an ext4 device.

The checkers detect errors. `interfaces` rejects each of 12 anomalies that it injects into its own record. With `--discard-flushes`, all disks lose synced writes, and it reported 208 violations.
`history` rejected 13 of 13 anomalies in three records of ec69b736. It also did in one of 15c30631; a shorter record had no call for the last anomaly.

## Results

All parts ran at once for nine minutes, on 18 cores that builds and other tests kept at a load average of 200 to 330.

| Part | Seed | Calls | Answers | Health within 150 s |
|---|---|---|---|---|
| `interfaces`, 9 nodes | 92006 | 27,346 | Right | Yes; at most 54 s |
| `interfaces`, 5 nodes | 92007 | 30,022 | Right | Yes; at most 77 s |
| `chaos`, 6 rounds | 92005 | 6,982 commits, 6,492 reads | Right | Yes; at most 30 s |
| `history` | 92001 | 6,127 | Right | **No** |
| `history`, 7 nodes with constant splits | 92002 | 6,731 | Right | **No**; one shard also had no leader. |
| `history`, small tiers | 92003 | 6,960 | Right; 3 groups with an unresolved commit were skipped. | **No** |
| `restore`, 3 restores | 92009 | 10,090 | Right | **No**; five shards also had no leader. |
| `upgrade` from f5579644, erasure deadline 90 s | 92004 | 4,480 | Right | **No**, which ended it in the first upgrade |
| `upgrade`, erasure deadline 1 day | 92008 | 19,788 | Right | Yes |

The two runs of `interfaces` checked 19,264 acknowledged writes, 12,253 reads, of which 4,017 began in the archive, and 11,428 searches.
The `history` and `restore` clusters became healthy within 40 s after their clients had stopped. Their failures ended the fault injection early, so they had only 4 to 12 faults each.
Side by side on one shared core, ec69b736 and 15c30631 both failed the health limit of `restore`.

To find the cause, the five failed parts ran again with the same seeds on 14 otherwise idle cores. That does not replace the failures above.
The four of `history` and `restore` passed, with 122,435 calls and 1,310 refusals by a full tier. `upgrade` missed the erasure deadline twice even there, and was stopped unfinished after 295 s.
A third run of it, beside builds, failed the health limit. No upgrade with the deadline of 90 s has passed.

## Tests of the latest changes

| Change | Test | Result |
|---|---|---|
| Resumable erasure passes | 93 overlapping deletions and `erase` calls, with 16 restarts and 9 splits; then a search of all files | No byte remained, and no sibling was lost. The longest call took 110 s. |
| Searches across shards | 6,961 searches of unchanged data during 40 splits and 3 kills; 414 with large hits beside overwrites | Right |
| Vector and text scans | 558 searches of up to 9,000 objects, for seven distributions and 1 to 3,073 dimensions, against NumPy | One wrong: finding 3 |
| Suspended gRPC connections | 98,271 calls of grpcio under overload, with values of up to 3 MB and 383 suspensions | Right; finding 4 |

On 2f3ca3e8, the last two tests pass, and so do 1,600 approximate searches that reproduce finding 3. Finding 4 remains.

## Findings

1. **SEARCH-3, fixed.** In ec69b736, a text search of a split namespace took its BM25 statistics and its hits from different versions: 124 of 19,360 searches. None does in 15c30631.
2. **A false `LimitExceeded`, fixed.** That fix first counted the data of the candidates of all shards toward the limit of 64 MiB, so a search for three hits of 700 kB failed.
3. **SEARCH-4, fixed after 15c30631.** Since ad4b44c3, a search with `exact=False` of sparse vectors returned too few hits, or none: 45 of 800, against none in ec69b736.
4. Under overload, 8 of 1,483 large grpcio calls failed with `RESOURCE_EXHAUSTED`, "Too many streams", and without `tiermem-error-bin`. The suspension of connections was the cause, and has been removed (SERVER-17).
5. With a debug build at a load average of about 150, 13 of 24 commits found no stable leader for 30 s while two of five nodes were down. Those commits never failed with a release build. See [QUORUM-82](../bugs/quorum-82-failover-without-cpu-time.md), which also explains the shards without a leader.

## Not covered

- The nine parts did not run on 2f3ca3e8. Its changes include the row key of an erasure pass and a deleted restore check.
- Separate machines, more than 10 nodes, real S3, TLS and wrong clocks
- The latency promises of the brief, and the damping of oscillation
- The framework adapters, MCP, export and import
- Streams in TypeScript, and values above 1.5 MB in HTTP and TypeScript
- Searches after a restore, and power losses before `upgrade finalize`
