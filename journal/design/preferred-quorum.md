# The preferred quorum and the recall in three hops

## Problem

`wave` now runs a plain TCP exchange of each operation's size beside the turns. Commit 0840034 on five 8-vCPU VMs
with TLS, at 665 turns/s, took these multiples of it at p50: a recall 2.6, a commit 7.0 to 7.5, a month-old file of 16 KiB
3.6 to 4.2, and the first read of a new client 9.2 to 9.6. A read waited for a heartbeat round, possibly for an earlier
round before that, and only then fetched its payloads.

On that cluster one VM had up to 39% CPU steal, and the TCP exchange itself had a p99 of 60 ms. The ratios at p99 were
therefore a flattering 1.3 to 1.7. Read a p99 ratio only together with the absolute figure.

## Steps

| Step | What it does |
|---|---|
| Early fetch | Plans and fetches a small read during its confirmation, and discards that if the group has changed. Two read rounds may be in flight, not one. |
| Lazy voters | Two followers get merged appends once a tick. A hedge at the 95th percentile of recent latencies brings them in. Slow peers are ranked last. |
| Nonces | The client sends a nonce to voters, which pass it to the leader. |

## Separate machines

Commit b934b91 has the switches, in `TIERMEM_SWITCHES`. Five 8-vCPU VMs with TLS and 6 to 43% steal relative to their busy
time; `wave --groups 10000 --rate 665 --quiet 16 --probes 200`. Each cell has the two quiet periods of one run, as multiples
of the TCP exchange, which took about 3 ms. These are short single runs.

| Variant | Recall p50 | Recall p99 ms | 16 KiB month-old p50 | Commit p50 |
|---|---|---|---|---|
| 0840034 (second period) | 2.7 | 26 | 4.1 | 6.0 |
| Early fetch | 2.3, 2.2 | 22, 22 | 2.4, 2.1 | 4.7, 4.7 |
| And lazy voters, with read rounds to two voters | 2.6, 3.0 | 30, 28 | 2.9, 2.8 | 5.1, 6.5 |
| And nonces to two voters | 2.3, 2.1 | 23, 18 | 2.5, 2.5 | 6.4, 5.9 |
| **Nonces to three voters (kept)** | 1.8, 1.8 | 20, 19 | 1.9, 2.2 | 4.7, 5.0 |
| Nonces to two voters, one worker thread | 2.2, 2.5 | 24, 27 | 2.5, 3.0 | 6.0, 7.1 |

The commit path is the same in rows 3 to 5, so 4.7 to 6.5 is the noise of that column.

**The design asked for two confirming voters, and that was wrong.** Waiting for the slower of two costs as much as the hop
saves. [turn-throughput.md](turn-throughput.md) had found the same for rounds. I expected hedges to repair it, but a hedge at
the 95th percentile does nothing for the median. So nonces go to three voters, and rounds to all four.

## All steps together

Commit ed0a106 also has [the disk path](disk-path.md) and [the warm copy on the leader](warm-copy-location.md). Three separate
clusters ran it and 0840034 once each, the second cluster in the other order. Both builds were driven by the new client.
docs/reference/scaling.md has the command. The cells are the wave periods of the three clusters.

| Figure | 0840034 | ed0a106 |
|---|---|---|
| Recall p50 over TCP | 2.3, 2.8, 2.4 | 1.6, 1.9, 1.7 |
| Recall p99 over TCP; in ms | 1.7, 3.3, 2.0; 26, 54, 28 | 1.2, 1.6, 1.6; 19, 28, 26 |
| Commit p50 over TCP | 3.9, 6.3, 4.5 | 3.4, 5.1, 4.5 |
| 16 KiB month-old p99, ms | 26, 59, 32 | 15, 24, 26 |
| 256 KiB | 33, 81, 37 | 25, 33, 29 |
| 1 MiB | 62, 133, 85 | 40, 161, 63 |
| 1 MiB p50 over TCP | 2.0, 2.0, 1.9 | 1.1, 1.1, 1.1 |
| New client p99, ms | 124, 123, 114 | 105, 82, 111 |
| Wave p99 ratio | 1.78, 1.85, 1.19 | 1.40, 1.35, 1.28 |
| Demotion, MB/s of the cluster | 552, 213, 551 | 416, 421, 245 |

Fifty more VMs started during the second run of each cluster, and may have shared its hosts. In every cluster the second run had the
slower wave, whichever build it was, so these runs say nothing about the demotion rate. Steal was 1 to 54% of the busy time.

A commit still has three round trips and two syncs in sequence, so it cannot reach 2.7 times TCP. A new client with five seeds
still needs [seven round trips](first-call.md). The TCP exchange of 1 MiB alone had a p99 of 30 to 60 ms.

## One machine

Two 8-vCPU VMs for each load, shared with the generator; `turn --groups 3000 --duration 12`, three alternating runs on each.
Server CPU us a turn, as the median of six. Single runs of one variant differ by up to 50%.

| Variant | 300 turns/s | 1,500 turns/s | 512 clients |
|---|---|---|---|
| All steps off | 8,490 | 3,010 | 630 |
| Lazy voters, with read rounds to two | 7,730 | 2,930 | 580 |
| And early fetch | 7,410 | 2,920 | 600 |
| And nonces to two voters | 7,270 | 2,810 | 610 |
| And one worker thread | 6,120 | 2,450 | 590 |

Lazy voters save 3 to 9%, and a part of that came from the small read rounds, which are not kept. I had expected far more. At
300 turns/s a shard has 1.5 entries in a tick, so there is little to merge. One worker thread saves more, but it was slower
on separate machines, where TLS and large reads share it.

A turn at 300 turns/s made about 200 context switches. One durable write makes 10 to 13
([disk-path.md](disk-path.md)), and a turn has nine or more. PostgreSQL has three. Only
[one round with one write](one-round-commit.md) and share-nothing workers can close that gap.

## Mistakes

- The early fetch first checked the ownership of the key after the fetch. A read that was confirmed before a split then failed.
  `commit_and_read_that_began_before_a_split_succeed` caught it.
- Moving the code that answers reads dropped a check of the map version that had just been added, and the early plan lacked
  the guard against panics. Existing tests caught both, but only after the commit had landed.
- A review found that a hedge before the first commit of a term started no round, so a read could wait for 10 s, and that
  confirmations from clients had no bound.

## Checks

The golden scripts `preferred_quorum` and `read_nonce` show each rule. The planted bugs `ignored-read-nonce` and
`unchecked-early-fetch` each have a scenario that catches them. Simulated clients send nonces to random machines for half of
their reads. Random seeds catch the second bug in 16 of 200 runs, and the first in none.

## Open

- The real client does not run in the simulation.
