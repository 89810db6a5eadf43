# Independent test of moves, copies and the start hold

The unchanged builds 2bcef0ed and f6f89e33 ran as processes. In most runs, six clients committed counters, and checked each read against the last acknowledged value. No such check failed.
"Version 5" is a cluster of f5579644 that runs the new build before `upgrade finalize`.

| Test | Count | Result |
|---|---|---|
| Kill of all six nodes, with two missing, wiped, rolled back, moved or copied | 16 rounds at version 6, 28 at version 5 | All resumed, by themselves or with the commands that `status` names. Twice, a node that was rolled back to before an earlier move and moved again did not rejoin, and was declared lost. A separate run showed that it needs the older address, which its log names. |
| Moves: back, swapped, rotated, interrupted, with a missing or outdated option, of all nodes | About 20 | Each ended healthy, or resumed with `declare-lost`. After a refusal, the value in the log worked. |
| New IP addresses behind host names: one, all, swapped, rotated | 4 | Healthy, and no copy |
| Three or five of the control voters of 11 nodes missing, or three wiped | 3 | They need `--accept-data-loss`, which the error or `status` names. With five, one data shard had lost all members too. |
| A control voter on a full disk | 4 starts | It resumes unless another process takes each freed block. Then all shards waited, and no command was named; the remedy now names one. |
| Drills of one, three or all nodes whose `--join` lists the original | 4 at each version | No write of a copy reached the original. |
| A copied node with a missing or corrupt index or log | 8 | Refused, except if `index`, `log` and `peers` were all deleted and the original was stopped. That counts as empty. |
| A hold with `erase`, an accepted loss, `restore`, a live snapshot and a rollback of all disks | 4 | The copy kept its data. `take-ownership` also removes the holds, which the manual now says. |
| A rollback of all disks without a hold (COPY-9) | 2, with 7 restarts each | Never healthy, and `status` names `restore`. |
| Mixed builds, moves, two rollbacks to the release, `finalize` | 1 sequence | Healthy after each step |
| Restarts while the archive is paused | 12 | No foreign claim remained, and `erase` succeeded. |
| `tiermem up` with another `--base-port` | 2 | Refused with a clear error |

## Findings

- [COPY-22](copy-22-empty-node-refused-after-restart.md) is open.
- **QUORUM-37 was stated too narrowly.** Both further cases are now expected failures in `former_voters.rs`, and `docs/reference/guarantees.md` has them. Neither is fixed.
  - One rolled-back disk suffices, without a partition. Two voters stop, and the other three are drained. The two and one rolled-back node start. Their `status` names
    `declare-lost` for the other two, which needs no `--accept-data-loss`. The three then returned an old value and accepted a commit, for a client with the old endpoints. The release does the same.
    They showed `archive_shared`, so they equal a drill with two missing nodes. A check of the archive in a plain `declare-lost` could refuse both.
  - The former voters need not be the control group. If two keep running behind the partition, their messages end the start hold of the three rolled-back ones.
  - Three wiped disks without a rolled-back one formed no quorum.
- The argument for COPY-9 holds.

Not tried: a halted control replica, block-level snapshots, a bucket, TLS, wrong clocks, and a proxy that delays a PUT.

**Later.** COPY-22 is fixed. The case with one rolled-back disk is [QUORUM-76](quorum-76-declare-lost-to-former-voters.md).
