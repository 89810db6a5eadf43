# Test of the read in one round trip, and of the first calls of a client

A model tester ran a release build of 6b3d134c and forked Python clients as separate processes, under `tiermem-bench delay` with a round trip of 1 ms.
It found no stale value, absence or error, and no bug. It found each rule of [the design](../design/one-round-trip-reads.md) in the code, and corrected one sentence there.

## Deposed leaders

Twelve readers first read until the leader counted most of their reads as `by_client`. The leader, mostly with one follower, was then paused and cut off from its peers, and its monotonic clock
skipped the pause. After newer acknowledged writes, it resumed, and the readers read. Half of them reached only its side.

They read a value, a version, a new group, a deleted object, with `if_changed_since`, and a trace whose name had been that of a value, which the old state refuses.

| Between the pause and the reads | Rounds | Outdated answers with a condition | Accepted by a client |
|---|---|---|---|
| Only the writes | 9 | 60 | 0 |
| A split, and writes to its child | 3 | 36 | 0 |
| A wait of 4 s, in which a core can start | 4 | 36 | 0 |
| A voter of the new term is rolled back or wiped, and joins the side of the old leader | 6 | 42 | 0 |
| The replacement of the old leader, on seven nodes | 3 | 36 | 0 |
| `declare-lost --accept-data-loss` of three voters, on eight nodes | 1 | 12 | 0 |
| The four other nodes restart from earlier snapshots | 1 | 0 | 0 |

Eight of the 27 rounds had no such answer, and so tested nothing new. In six of them, the readers had not used the paused node, probably because the leadership had moved.

## Histories

Each run had no violation. In the second, the checker detected all 19 anomalies that could be injected.

| Run | Faults | `by_client` | `by_leader` |
|---|---|---|---|
| Five nodes, 23 splits, joins, backups | Kills, partitions, short pauses, rollbacks | 6,637 | 5,845 |
| Seven nodes, TLS, a tenant, 35 splits, joins | Pauses, isolation, one-way partitions, rollbacks, wrong clocks | 11,157 | 7,358 |
| The rolling upgrade from acfe92bb, with a rollback and restores | 32 of various kinds | 3,077 | 9,750 |

## Revoked tokens and deleted tenants

The Python client got no data with such a token. A plain gRPC client that sets `accepts_condition` got **the value from before the revocation** from a paused, cut-off leader that had just resumed,
in three of three runs. It got nothing 2 s later, nothing from a leader that had not been paused, and never a later value. The token of a new tenant of the same name got no old data.

The manual allows that, but the design had claimed that a round serves the same. A minority confirms no round. `tenant delete --recursive` does not name the nodes that it has not reached, unlike `token revoke`.

## First calls

Each cell has 40 new clients, in one run on a loaded machine. No call of the new client failed, and no read was answered by a copy that had at most half of the seeds.

| Five seeds | Slowest first read, ms: acfe92bb | Now | Failed first commits: acfe92bb | Now |
|---|---|---|---|---|
| Healthy | 37 | 90 | 0 | 0 |
| Two are in a copy of the cluster | 20 | 23 | 0 | 0 |
| Two are paused | 30 | 207 | 0 | 0 |
| The peer port of one drops packets | 19 | 750 | 0 | 0 |
| Two are cut off from their peers | 428 | 249 | 16 | 0 |

A first read through a seed that answers probes but cannot forward waits at least 200 ms. Clients with five or more seeds did not have that cost before.

24 regression scripts about seeds, first calls, forks, failover and copies passed, once each.

## Review of the tests

`first_read_is_forwarded_however_many_seeds_there_are` replaces a test of the deleted rule for five seeds. It is as strict: it asserts the exact calls, and with unanswered probes no timing can change them.

The unit tests of the client, its tests of first reads and failover, and the server tests of term queries passed ten times. The server tests also passed five times on one core.

Not tested: the TypeScript client, a busy leader, signed tokens, and a stalled disk on the leader.
