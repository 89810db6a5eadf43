# Independent test of TTLs, the cluster time and request IDs

A model tested five node processes with preloaded clocks. I wrote the random test before I read the code, and the directed tests afterwards.

**Random faults.** Two machines had jumps of either or both clocks (3 s to 40 days), pauses and suspensions. Any node could be killed, stopped or cut off, or have
its fsyncs stalled, beside splits, backups and erasure. The workers checked groups, changes of TTLs, store items with a TTL of 4 s, and replayed request IDs. One had the clocks of a wrong
machine, and in some runs one used the package of f5579644.

| Runs of 150 s to 170 s | Result |
|---|---|
| 10 with new nodes, 3 of them with a rolling upgrade, a partial rollback and `finalize`. The first 3 used a build without the time interval, and no store calls of the new package. | 1,810 commits under a TTL and 424 changes of TTLs: none expired early. 28,467 acknowledged commits with request IDs: none was lost or applied twice. Of 5,771 items, one was absent early. One seed showed TIME-28 and TIME-31. |
| 3 with nodes of f5579644 and the new package | One item was absent early, and one worker with wrong clocks did not exit. |

Both early items and that worker are in [open-leads.md](../open-leads.md). Items that were written during a dispute ended late, as documented. Those of the released package were still live after the final sweep.

**Directed tests.** I ran commits, a migration, a backup, a split, a move and retries during a dispute of 40 days among four nodes, and of 25 s among three.
They led to TIME-29 and TIME-30. Both leads of the brief were real: NAMESPACE-14, and the lossy repair of ADAPTER-125. Each bug has its own file.

**Not tried:** more than five nodes, export, wiped or full disks, PostgreSQL as a source, and a restore under the random faults.
