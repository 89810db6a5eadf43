# Independent test of the archive rules and of erasure

A model tested real processes on a machine with a load average of 70 to 230 on 18 cores. No published build had 8989af96, so
it used three: f6f89e33 (A: without the changes of erasure), the last build of the erasure branch before its rebase (B), and
main with the fix of ERASE-33 (C). The tester read parts of the implementation while it waited for a build.

| Test | Build | Result |
|---|---|---|
| `chaos --seed 41` | A | 18 rounds passed. Round 19 failed: erasure was behind its deadline, at "reads their directories". |
| The same | C | All 14 rounds passed. It did not reach round 19. |
| Rolling upgrade, seed 1 | A, C | Both failed: unhealthy for 120 s, because erasure missed its deadline of 90 s. No wrong answer in 17,952 and 43,798 calls. |
| The same with a deadline of 5 minutes, for diagnosis | C | All phases passed, with 37,034 calls. |
| The same with 90 s and C as both releases, for diagnosis | C | It failed in the same way, with all five nodes behind the deadline. The old release is therefore not the cause. |
| Deletions of objects, groups and namespaces, and trims, under random faults; a search of all files for their markers after each `erase`; a restore | B, C | 4 runs with 66 faults: the bundled service, two services, MinIO with enabled and suspended versioning, and an upgrade with a rollback. No marker of 23,052 remained, and no read was wrong. Compressed blocks were not decompressed. |
| The run on two services, which called `erase` only at its end | B | The oldest deleted marker was 76 s old, with a deadline of 120 s. |
| One of two services returns to a copy that is 0 to 8 s old, during demotions | A | 9 exchanges, some with full services or restarts. None of 559 groups was lost. |
| No control quorum among 8 nodes, and an outdated copy | A | None of 71 groups became cold. All did 17 s after the quorum had returned. |
| Holds of 60 s after a restart, a restore and a loss, with a full archive and restarts | A | In 5 runs, the first deletion came after 64 to 74 s. In the sixth, `erase` had preceded the loss, and it came after 15 s. |
| Slow exports beside erasures, overwrites, splits and moves | B | 8 cases; no wrong byte, and no marker after a completed `erase`. |
| `erase ADDRESS` beside three boundaries | C | 13 addresses behaved as documented. An address that never existed also fails if it begins like a boundary. |

## Findings

- [ERASE-33](erase-33-earlier-call-ends-hold.md) is fixed.
- ERASE-34 is open. An export holds the segments of its group, so it delays the erasure of other groups in them. When that hold ends,
  its overwritten values are gone. A fix must copy them into the spool.
- ERASE-35 is open; it is what remains of ERASE-30. In the failed run of C, only node 1 had the old release. Node 4 still waited for
  the release of one segment, and shard 15 on node 2 for 15 packs. The cause is unknown, and the run was not repeated on an idle machine.

## Not tried

Wrong clocks during a hold, buckets without the permissions for versions, claims of copies during a deletion, and a resumed export.
