# The closing check

A model tester who wrote none of the product checked the release build of 89b6aecd, with the unchanged programs as separate processes.

- No recorded history had a lost write or a wrong answer.
- Twelve of the 13 parts passed. **`upgrade` failed** its limit of 150 s for a healthy status, because erasure missed a deadline of 90 s (ERASE-35).
- Two [findings](#findings) cost availability and stay open: SEARCH-5, and the rest of ARCHIVE-38, which is listed as ARCHIVE-39.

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
| upgrade.md | A rollback works until `upgrade finalize`, also after power losses. | `interfaces upgrade` |
| backup.md | A restored group is at one committed version, with its search fields. | `interfaces restores` |
| export.md | A group is exported at one version, and a repeated command resumes. | `interfaces applications`: each imported group equals one version from the time of its export. |
| http.md, typescript.md, python.md | Streams are exact, and an interrupted one has no effect. | `interfaces applications`: values of up to 20 MB |
| The adapters, mcp.md | An acknowledged item stays, once and in order. | `interfaces applications`: all seven adapters, and MCP |

## Method

| Part | Clients | Faults |
|---|---|---|
| [`interfaces outages`](../../python/checks/interfaces/run.py) | Python, HTTP and TypeScript; 400 of 1,200 groups cool together about every 20 s. | Two nodes, and a zone, are each killed, paused, partitioned, wiped, rolled back and cut from power. All nodes lose power three times. A shard splits before each of the 16 faults. |
| `interfaces applications` | Also streams, exports, imports, the adapters and MCP, with TLS | The same, and kills of `export` and `import` |
| `interfaces bursts` | Also 384 writers of one shard, whose bursts cross the 1,600 commits/s at which a leader changes its write mode | The same 16 |
| `interfaces restores` | As in `outages` | Nine of those, and three restores, during each of which two nodes lose power. The third restores a backup from under load. |
| `interfaces upgrade` | Python and TypeScript; HTTP and searches after the finalization | An upgrade from f5579644, a rollback, an upgrade and `finalize`. Most zones change their build through a power loss, and all nodes lose power in each step. |
| `history`, `restore`, `upgrade` (a checker outside this repository) | Python and plain gRPC | Random overlapping process, disk, network and archive faults, with splits, backups and other operator commands |
| `tiermem-verify chaos` | Rust | Its 27 kinds, on two saturated cores |

A power loss drops the page cache, and 10% to 100% of the unflushed blocks of an ext4 device.

The checkers detect errors. Each run of `interfaces` rejected the 12 anomalies that it injects into its own record, and `applications` four more. In the scenario `discarded-flushes`, all disks lose
synced writes, and it reported 424 violations. `history` rejected 13 of 13 anomalies.

## Results

Each part ran once. Up to eight ran at a time on 18 cores, beside the targeted tests and a build of low priority.

| Part | Seed | Calls | Answers | Longest wait for health |
|---|---|---|---|---|
| `interfaces outages`, 9 nodes | 96006 | 49,121 | Right | 4 s |
| `interfaces outages`, 5 nodes | 96007 | 39,490 | Right | 5 s |
| `interfaces applications` | 96011 | 38,107 | Right | 8 s |
| `interfaces bursts` | 96014 | 63,914, and 466,044 commits in 80 bursts | Right | 32 s |
| `interfaces restores` | 96012 | 44,779 | Right | 4 s |
| `interfaces upgrade` | 96013 | 37,757 | Right | 4 s |
| `chaos`, 7 rounds | 96005 | 35,578 commits, 32,126 reads | Right | 17 s |
| `history` | 96001 | 24,703 | Right | 4 s |
| `history`, 7 nodes with constant splits | 96002 | 28,057 | Right | 15 s |
| `history`, small tiers | 96003 | 23,459; a full tier refused 522 commits. | Right | 37 s |
| `restore`, 3 restores | 96009 | 28,578 | Right | 18 s |
| `upgrade` from f5579644, erasure deadline 90 s | 96004 | 70,482 | Right | **Over 150 s**, which ended it in the second upgrade |
| `upgrade`, erasure deadline 1 day | 96008 | 27,949 | Right | 8 s |

The six runs of `interfaces` checked 83,164 acknowledged writes, 86,124 reads, of which 19,378 began in the archive, and 67,845 searches.
`applications` also checked 889 groups of 108 exports, 186 streams and 4,995 reads of the adapters and of MCP.

**The failure of `upgrade`.** Two erasure passes were late at its end. One was that of a shard under a leader of f5579644, as in [ERASE-35](../attempts/erase-35-segments-wait-for-uploads.md).
The other was that of a node of 89b6aecd, which waited for a shard to empty one segment. That is probably the same shard, but the logs do not name it.
With 89b6aecd as both builds, the same seed passed, with 57,193 calls and waits of at most 17 s. That does not replace the failure.

Besides, the author of ARCHIVE-37's fix ran the simulation seeds 9500000 to 9502999 on the same code, and 24 cases from users of similar systems. All passed.
[The run of all regression scripts](regression-run.md) has its own entry.

## Tests of the latest changes

| Change | Test | Result |
|---|---|---|
| EXPORT-20 | Six exports and imports of groups with 0 to 1,000 metadata keys for each object, beside commits and a kill of the leader | Right |
| SPACE-18 | 29,278 commits that overwrite tiny values, through an upgrade from f5579644, with one full disk and a paused node | All succeeded, and the final values were right. That disk still ran out of space. |
| ERASE-37, PLACEMENT-16 | 22,278 recorded calls beside 616 moves, 100 changes of the policy and repeated `erase` calls, under nine faults with full disks and a paused archive | Right. Three of five `erase` calls failed with `--max-wait 30s`; the one after the load took 6 s. All idle groups reached the archive. |
| Erasure | 60 overlapping deletions and `erase` calls, with 6 restarts and 7 splits; then a search of all files | No byte remained, and no sibling was lost. |
| SERVER-17 | 230,189 calls of grpcio under overload | Right. Each failure was `UNAVAILABLE` with its details, or a timeout. |
| ARCHIVE-38 | See finding 2. | **Not cured** |
| Vector and text scans | 558 searches against NumPy | Right |
| Few CPUs | `interfaces applications` on two cores | Passed. On c8bf7d13, three commits found no leader for 30 s after a wipe during a zone outage; the open QUORUM-83 is the likely cause. |

## Findings

1. **[SEARCH-5](../bugs/search-5-cold-searches-block-local-ones.md), fixed later.** While the archive is down, waiting searches of archived groups block the searches of local ones.
2. **[ARCHIVE-38](../bugs/archive-38-handshakes-of-abandoned-connections.md), partly fixed.** With TLS, a bundled archive service that lacks CPU time spends it on the handshakes of abandoned connections. On c8bf7d13, that failed
   two runs of `applications` at a load average of 150 to 500. In the runs below, signals limited the time of the service, and all nodes lost power twice. Each cell is one run.

   | The service runs for | c8bf7d13 | 89b6aecd |
   |---|---|---|
   | 3% of the time, with TLS | Not healthy after 150 s; 11,769 abandoned handshakes | Not healthy after 150 s; 6,935 |
   | 3%, without TLS | Not run | Healthy within 5 s |
   | 10%, with TLS | Healthy within 5 s; 34 | Healthy within 23 s; 269 |

3. **A repair takes time for each payload.** On c8bf7d13, one shard with 153,600 records of 60 bytes was healthy within 23 s after a wipe of two nodes, and within 63 s beside saturating writes.
   The first version of `bursts` kept all its records, over 400,000, and missed the health limit. The committed version trims each trace to 100 records, so it does not test such a repair.

The reviews of changed tests are in [replaced-tests-harness-review.md](../bugs/replaced-tests-harness-review.md).

## Not covered

- Separate machines, more than 10 nodes, real S3 and wrong clocks
- The latency promises of the brief, and the damping of oscillation
- Values above 20 MB in HTTP and TypeScript, and tenant tokens there
- In the adapters and MCP: deletions, overwrites, compaction, semantic search and overlapping runs of one thread
- Exports of a whole tenant, and their overrides and ages
- No metric shows the write mode of a leader. `bursts` infers its changes from the commit rate.

## The earlier check, of 15c30631

No recorded history had a lost write, a stale read, a mixed read or a misordered trace. With saturated CPUs, five of its nine parts missed the erasure deadline of 90 s (ERASE-35).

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

### Tests of its latest changes

| Change | Test | Result |
|---|---|---|
| Resumable erasure passes | 93 overlapping deletions and `erase` calls, with 16 restarts and 9 splits; then a search of all files | No byte remained, and no sibling was lost. The longest call took 110 s. |
| Searches across shards | 6,961 searches of unchanged data during 40 splits and 3 kills; 414 with large hits beside overwrites | Right |
| Vector and text scans | 558 searches of up to 9,000 objects, for seven distributions and 1 to 3,073 dimensions, against NumPy | One wrong: finding 3 |
| Suspended gRPC connections | 98,271 calls of grpcio under overload, with values of up to 3 MB and 383 suspensions | Right; finding 4 |

On 2f3ca3e8, the last two tests pass, and so do 1,600 approximate searches that reproduce finding 3. Finding 4 remains.

### Its findings

1. **SEARCH-3, fixed.** In ec69b736, a text search of a split namespace took its BM25 statistics and its hits from different versions: 124 of 19,360 searches. None does in 15c30631.
2. **A false `LimitExceeded`, fixed.** That fix first counted the data of the candidates of all shards toward the limit of 64 MiB, so a search for three hits of 700 kB failed.
3. **SEARCH-4, fixed after 15c30631.** Since ad4b44c3, a search with `exact=False` of sparse vectors returned too few hits, or none: 45 of 800, against none in ec69b736.
4. Under overload, 8 of 1,483 large grpcio calls failed with `RESOURCE_EXHAUSTED`, "Too many streams", and without `tiermem-error-bin`. The suspension of connections was the cause, and has been removed (SERVER-17).
5. With a debug build at a load average of about 150, 13 of 24 commits found no stable leader for 30 s while two of five nodes were down. Those commits never failed with a release build. See [QUORUM-82](../bugs/quorum-82-failover-without-cpu-time.md), which also explains the shards without a leader.
