# The commit in one round

[Attached payloads](attached-payloads.md) have replaced this design in cluster version 6.

## Problem

A commit took two rounds: three nodes fsynced its payloads, and then Raft committed an entry with their locations.
On separate machines its median was 4.5 times a plain TCP exchange, against a target of 2.7.

**Kept: a small payload travels inside its entry, and is written back to segments in batches.** The median fell to 3.2 and 3.4
times the exchange in two series. The path loses at high rates, so a busy leader still writes its payloads first.

## Options

| Design | Durable writes on a holder before the reply | New consensus rules | Result |
|---|---|---|---|
| Payload first | 3, in two rounds | | Kept for large values and high rates |
| [Payloads stay in the index](inline-payloads.md) | 1 | None | Lost earlier: every compaction copied them. |
| [Granted extents](one-round-model.md) | 3, in parallel | 18 | Modelled, not built |
| [Deferred locations](one-round-model.md), with the payload in a segment | 3, in parallel | 8 | Modelled, not built |
| **Deferred locations, with the payload in the log** | 1 | None | Kept |

The model recommends the fourth row. Seven of its eight rules exist because an entry and its payload can be separated, and
it leaves out space, splits, membership, erasure and reads. In the last row the bytes are ordinary replicated state, first in the
entry and then in a row. The price is five further copies of each byte. The fourth row would avoid that price but save no fsync;
it was not measured, and might win at high rates.

## Rules

| Subject | Rule | Planted bug or test |
|---|---|---|
| Elections, power cuts, snapshots, splits, membership, backups | None is needed. Repair ignores inline payloads. | `inline_commits` |
| Write-back | `LocatePayloads` checks boots and fences as a commit does. A refused payload stays inline. | `unfenced-write-back`, `two-copies` |
| Deletion | The row of the bytes goes with that of the payload. | `leaked-inline-row` |
| Migration | An attempt waits for the write-back, and `Relocate` skips inline payloads. | `migrated-inline-payload` |
| Reads | A plan with inline payloads keeps its snapshot, because no file can be pinned. | `unpinned-inline-read` |
| Erasure | Holders copy from their own replicas, a pass waits for running copies, and the entry names no group. | `group_that_is_deleted_during_its_write_back_is_erased`; the wait has no test |
| Space | A shard has at most 1/(2 × replicas of the node) of the free space inline. A write-back may use the reserve. | `acknowledged_payloads_are_written_back_to_a_full_tier` |

One guarantee is weaker. If other files fill the devices of a quorum between two measurements, an inline commit waits in the log and
ends with `OUTCOME_UNKNOWN`, where a failed segment write gave `TIER_FULL`. The first failed log write marks the tier as full.

## Separate machines

Five 8-vCPU VMs with TLS, and one for the generator and the archive. One build, with `nvme.max_inline_commit_size` at 0 and at
256 KiB, in three alternating runs of `wave --groups 5000 --rate 665 --wave-size 1500MB --wave-percent 100 --warmup 5 --quiet 14`.
Cells are the median and range of the six quiet periods. Commit 8fc9d9c is the two-round base of that build. It had
a rate limit of 16 MiB/s, several worker threads, and none of the later corrections.

| Figure | Two rounds | One round |
|---|---|---|
| Commit p50 over TCP | 4.4 (3.8 to 5.4) | 3.2 (2.5 to 3.7) |
| Commit p50, ms | 13.6 (11.0 to 15.4) | 9.3 (7.8 to 10.2) |
| Commit p99, ms | 29 (28 to 38) | 22 (17 to 27) |
| Recall p50 over TCP | 1.8 (1.6 to 1.9) | 1.8 (1.7 to 1.9) |
| Cores of all nodes | 4.8 (4.5 to 4.9) | 4.5 (4.1 to 4.6) |

The waves say nothing: the archive shared the generator's VM, and the TCP exchange itself had a p99 above 250 ms.

The floor is two exchanges and one fsync. The leader waits for the slower of two voters, which explains much of the rest.

A second series ran commit 606d975, with all corrections and with one worker thread, on other VMs beside 125 busy ones. It used
`--wave-size 1000MB --warmup 8 --quiet 12`. In the last column, `send_leader_messages` has one lazy voter instead of two.

| Figure | Two rounds | One round | One round to three voters |
|---|---|---|---|
| Commit p50 over TCP | 5.4 (5.0 to 5.9) | 3.4 (2.6 to 4.3) | 2.9 (2.1 to 3.3) |
| Commit p50, ms | 13.6 (12.1 to 16.6) | 9.8 (8.8 to 11.6) | 8.2 (7.0 to 9.0) |
| Commit p99, ms | 30 (25 to 34) | 22 (20 to 29) | 21 (16 to 27) |
| Cores of all nodes | 3.9 (3.2 to 4.9) | 3.9 (3.1 to 4.3) | 3.7 (3.4 to 3.9) |

The third voter had the lower ratio in each of the three rounds. It is not in the product, and its cost on one machine was not measured.

## One machine

The same build on 8-vCPU VMs that also ran the generator; `turn --groups 3000 --warmup 5 --duration 15`, median of three.

| Turns/s | Path | CPU us a turn | Context switches | Device KiB | Commit p50, p99 ms |
|---|---|---|---|---|---|
| 100 | Two rounds | 9,830 | 207 | 187 | 3.8, 6.9 |
| 100 | One round | 10,750 | 190 | 201 | 3.0, 12.4 |
| 300 | Two rounds | 7,310 | 160 | 193 | 4.3, 12.9 |
| 300 | One round | 6,600 | 132 | 179 | 2.7, 11.9 |
| 300 | PostgreSQL 15 | 3,510 | 60 | 90 | 2.3, 7.3 |
| 2,000 | Two rounds | 2,300 | 35 | 116 | 13.8, 36 |
| 2,000 | One round | 2,560 | 18 | 130 | 21, 76 |
| 4,000 | Two rounds | 1,200 | 13 | 86 | 32, 80 |
| 4,000 | One round; it reached 3,600 | 1,730 | 4 | 121 | 193, 469 |

I expected a third of the durable writes to bring the CPU time near PostgreSQL's. It saved 10% at 300 turns/s and nothing at 100.
Each byte is now copied about ten times on each of five nodes, and the log passes through the page cache. One round lost at 2,000 turns/s,
about 6 MiB/s for each leader, so **the limit is 4 MiB/s**. That is nearly twice the stress target of a machine.

The second series used `--groups 2000 --warmup 22 --duration 10`, and a limit of 16 MiB/s from 1,000 turns/s. Runs of one variant
differed by up to 1.8 times in CPU time and 6 times in latency, as other VMs came and went. Medians of three:

| Turns/s | Path | CPU us a turn | Device KiB | Commit p50, p99 ms |
|---|---|---|---|---|
| 100 | Two rounds; one round | 5,800; 7,280 | 217; 208 | 2.5, 5.2; 2.3, 7.7 |
| 300 | Two rounds; one round | 5,900; 4,570 | 176; 176 | 7.2, 20; 2.1, 7.7 |
| 300 | PostgreSQL 15 | 3,180 | 132 | 2.2, 125 |
| 1,000 | Two rounds; one round | 2,930; 3,010 | 146; 153 | 7.0, 25; 2.9, 12 |
| 2,000 | Two rounds; one round | 2,140; 1,970 | 104; 136 | 12.3, 40; 8.1, 53 |
| 2,000 | Two rounds without padding | 2,140 | 80 | 17.1, 59 |

At 100 turns/s, one round cost more CPU time in all six pairs of both series; I do not know why. At 2,000 it no longer lost clearly,
so the limit may now be too low. PostgreSQL's p99 is unexplained. Saturation was not measured.

Counts for one turn at 300 turns/s, from one run of the final code on a busy host, whose delays increase batching:

| Path | `fdatasync` | AIO submissions | `writev` | Log KiB | Segment KiB | Index KiB | Resident MiB of a node |
|---|---|---|---|---|---|---|---|
| Two rounds | 3.7 | 5.7 | 17.9 | 30 | 141 | 5 | 160 |
| One round | 3.0 | 0.4 | 13.6 | 105 | 51 | 5 | 270 |

## Device writes at 2,000 turns/s

They rose from 85 to 140 KiB a turn after 0840034. [The disk path](disk-path.md) has the cause: removing the fsync pacing added
22 KiB of block rounding and metadata, and the zeros of padding added 41 KiB. Together they halved the commit latency. A write-back is
large enough to avoid both, but the five logs take what it saves. The regression remains.

## Mistakes

- The leader first wrote back only what it had applied 250 ms earlier, so that the holders had it too. A move after a commit then
  waited up to 500 ms, and 8 of 20 moves of a test completed. Now each holder waits for its own replica.
- `LocatePayloads` first named the groups. A delayed entry returned an erased name to the log.
- Each replica retained 8 MiB of applied entries, which payloads fill in seconds. The logs reached 280 MiB on each node within a minute,
  against 16 MiB. Entries that all members have are now truncated at the next flush.

## Open

- A payload that is inline during a flush is written to five index files: about 3 KiB a turn at 2,000 turns/s, and 14 at 100.
- While a member is down, its shards return to two rounds once it lags by 4 MiB.
- The I/O scheduler does not see the latency of log writes, which are now the foreground writes of small commits.
