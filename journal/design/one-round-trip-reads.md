# A read in one round trip

## Problem

On 300 machines a recall took 2.1 TCP exchanges at the median, and 82% of the slow ones waited for the round with which the leader confirms its role.
No promise may depend on a clock, so a lease is out. The nonces of [CLIENT-1](../bugs/client-1-reused-read-nonce.md) saved that round, and caused stale reads: the
leader trusted a number whose age it could not know. Only the client knows when a read began, so here the client counts.

## The protocol

The client sends the read with `accepts_condition` to the leader, and a `TermQuery` to the other voters. The leader answers from its applied state, with a `ReadCondition`: its
cluster, shard and term, and the replica instances of its active voters. The client returns the result once two of those instances have reported that term. A query with `needs_quorum`
makes the leader run its usual round, whose report confirms the condition too. The data is thus never sent twice. Neither side needs its event loop.

| Rule | Where | Planted bug | Model variant |
|---|---|---|---|
| A report has the cluster, the shard and an instance that the leader has named. | `read_quorum.rs` | `unchecked-report-source` | `report-source` |
| It has the same term and leader. | There | `unchecked-report-term` | `report-term` |
| Two distinct instances report. | There | `single-term-report` | |
| Errors need the confirmation too. The condition wraps the whole result, so absent and unchanged groups do. | There | `unconfirmed-read-error` | |
| A report belongs to one attempt. It has no other receiver, so there is no cache in which to plant a bug. | `pipelined_read.rs` | | `fresh-report` |
| A replica publishes its term and its commit index before any output leaves. | `replica_set.rs` | `stale-term-state` | `term-before-vote`, `index-before-message` |
| Only active replicas count. | `term_state.rs` | `recovering-term-state` | `recovering-read-confirmation` |
| The leader has applied an entry of its term. | There | `term-state-before-first-commit` | `own-commit-before-read` |
| It has five voters, no core, no unapplied change and no running resumption, is not below its floor, and has heard from two voters lately. | There | `term-state-without-plain-quorum` | `plain-client-quorum` |
| It has applied its commit index, possibly early. Otherwise the followers may have applied a split whose child accepts writes. | `term_reports.rs` | `unapplied-read-index` | `applied-read-index` |
| A node that has prepared a loss reports nothing. | There | | `suspension` |
| The state has the whole deletion of an earlier tenant of that name. | `unconfirmed.rs` | `unconfirmed-namesake-read` | |

A replica instance is random for each replica object, so it implies the boot. The plan had named boot IDs, which all shards of a node share.

**The data leaves before the confirmation.** A client can skip that, and then sees what a deposed leader had applied in its own term, until that leader misses its voters for 0.35 s of its ticks.
A round would refuse that read, so a revoked token [can get older data](../bugs/tester-8-one-round-trip-reads.md#revoked-tokens-and-deleted-tenants) from a cut-off leader that has been paused. It gets nothing that was committed
after its revocation, and [ACCESS-5](../bugs/access-5-revocation-behind-partition.md) allows an unreached node to accept it.
The plan had missed the opposite case, a token that is *newer* than the state: a deposed leader that learns the map with a new tenant would have given it the data of its deleted namesake.

**Version 7** ignores `accepts_condition`, runs its round, and sends no condition, which is right. It refuses a `TermQuery` as a request without a call. Clients ask only at version 8.

## Models

| Model | Bounds | States |
|---|---|---|
| `term-queries`, on the real `ReadQuorum` | An election, a split, an accepted loss and a foreign group | 1,358,121 |
| `restart --client-reads` | Two older disks, two entries | 426,897 |
| | A replacement, an older disk, two entries | 5,012,157 |
| | A core that ends and starts, an older disk, two entries | 1,785,678 |
| | Two elections, an older disk | 88,674 |

None has a counterexample, and each variant has one. Without `plain-client-quorum`, a voter that has not applied a joint configuration wins with the old half, while the leader counts the new one.
The variant has no counterexample with only a core (two older disks, one entry), so that part of the rule may be stricter than necessary.
Half of the seeds of the simulation read through the client's `confirm_result`, with the voters of any map, all machines, or the wrong shard.

## The choice of the path

| Condition | Path | Reason |
|---|---|---|
| Four voters have an open stream and no overdue query | Queries | Two slow ones delay nothing. |
| Three | Queries, and the round of the leader at once | The fourth may only lack a connection. The read takes the faster of both. |
| Fewer | The round | Such a shard soon has a core. |
| The leader has answered, and the voters have refused or taken two round trips | Then the round | After refusals, it also refreshes the map, at most once a second. |
| The round trip is below 250 us | The round | See the costs below. |
| The client exceeds 500 reads/s, in bursts of 32 | The round, for the excess | The queries take at most an eighth of a core. |
| The leader serves over 1,000 reads/s | The round | Those reads share their rounds. |

A client connects to a voter once eight reads have lacked it, so a short-lived one does not.

A read is slower than with the round only if three of its four voters stop answering this client at the same moment, while they answer the leader. That read takes
four round trips, and the following ones two. The alternative was to always run the round as well. It is never slower, but adds the queries to the full cost of the round.

## Measurements

`turn --groups 300` for 6 s on five nodes and a tmpfs, without LTO, on a shared machine. Both columns use the same server, and the clients before and after this change; the latter had no
lower limit of the round trip yet. Cells are medians of three runs, of which the CPU times vary by 15%.

| Round trip; turns/s | Recall p50, ms | Recall p99, ms | Client, us a turn | Nodes, us a turn |
|---|---|---|---|---|
| 3 ms; 200 | 7.24 to 3.75 | 8.6 to 5.4 | 468 to 610 | 2,947 to 2,657 |
| 0.3 ms; 300 | 1.94 to 1.10 | 3.2 to 2.0 | 517 to 604 | 2,791 to 2,432 |
| Loopback; 300 | 0.75 to 0.64 | 1.7 to 1.5 | 438 to 734 | 2,565 to 2,770 |
| Loopback; 2,000, of which 500 ask voters | 0.62 to 0.65 | 2.0 to 2.4 | 282 to 365 | 1,369 to 1,490 |

The queries of a read cost the client 90 to 340 us, and the nodes about as much as the round that they replace. On loopback they gained 0.1 ms, and the following commit lost 0.2 ms.

With 30 nodes, TLS, 3 ms and 200 turns/s, in one run of `scale` each, recall p50 and p99 over the TCP exchange went from 2.1 and 2.3 to **1.1 and 1.4**. Of 4,053 reads, 4 used the round and 3 needed it afterwards.
The targets are 1.3 and 1.1. All nodes shared 14 cores there, so that p99 says little about separate machines.

## The cost on 300 nodes

A read sends four queries and four replies instead of four heartbeats and four responses, and nothing to the control group or the archive. It no longer wakes an idle shard.
A client with 200 turns/s has a stream to each node, as it had.

While a zone hangs, each of its nodes gets the queries of two round trips from each client, and then none. A client tries to reach such a node at most every 5 s, and only while its reads lack it.
Shards that lack one voter there cost three queries and a round. Those that lack two cost what they did before.

With 4 of 20 nodes stopped, in two runs, recall p50 was 1.3 exchanges. 70 to 74% of the reads were confirmed by the client, and about four fifths of those had a round beside their queries.

The first read at a hung leader waited 200 ms before the client asked who leads. The reports have that answer, so a first attempt whose leader is late now follows two followers that name the
same other leader (`leader_change.rs`). After the election, such a read took 19 to 24 ms instead of 238 to 248 (three reads each, 3 ms, a loaded machine). It does not help during the election:
in the first seconds after the stop of those four nodes, the p99 was 210 to 480 ms both with and without it.

## What stands in the way

- Shards with a core take two round trips, which are two thirds of them while one of three zones is down.
- Reads above 1 MiB or of the archive, `stat`, listings and searches keep the round.
- The p99 of one exchange with a noisy leader remains. Only a second holder can avoid it.
