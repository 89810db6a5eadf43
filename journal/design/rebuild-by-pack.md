# Rebuilding warm copies beside the reads of clients

## Problem

When a zone of 100 machines hung, month-old reads took 27 s at p99, and recalls from DRAM 1.6 s. The new holders fetched 1 MiB for each call, in key order and as urgent reads. A read of a warm copy kept its `calls` slots while it waited for the archive.

## Design

- **By pack.** A scan lists up to 131,072 groups, sorts them by their first archive copy, and plans them again in that order. The leader reads each attempt of 16 MiB with one fetch, and writes it to the new holders.
  The disk priority stays that of a promotion, so the limits on space are unchanged.
- **Below clients.** The scan has [the class](archive-limiter.md) `Rebuild` and its own 64 MiB of memory. The groups of a namespace that is in use have the class `Repair`. Both yield to the reads of clients.
- **No permit for local reads.** `PackStore::read` reports that the current work waits for the archive. The read then returns its `calls` slots or its `bulk` step, and its `call_memory` once `archive_reads` has admitted it.
  It is also no latency sample for the I/O scheduler, which would otherwise slow the rebuild down.

Rejected by reasoning:

- *Listing the packs and reading their directories.* Most packs have no warm payload, and the order by the time of the last use would be lost.
- *Releasing the slots after a fixed time.* Under CPU overload every read is slow, and the admission control would no longer bound them.
- *Predicting the archive from the health of the holder.* It misses the first seconds of a hang, and every hedge.

## What failed

The leader first read the copies of lost nodes too. `fresh_copies_are_replaced_before_warm_ones` showed that this gives up [the parallel repair](parallel-repair.md): the few leaders of a lost node's shards would carry all its bytes.
The new holders therefore still fetch those, 1 MiB for each call and with the class of a promotion. Only the order by pack is new there, and its gain was not measured.

## Result

24 nodes and 8 services of 70 requests a second, on one busy machine. A zone hangs for 55 s, beside 540 month-old reads and 200 turns a second, and 422 MB are rebuilt. One run for each column; latencies cover 10 to 55 s.

| | acfe92bb | With service IDs and the limiter | With this design too |
|---|---|---|---|
| Month-old p99 | 7.5 s | 2.4 s | 26 ms |
| Recall p99; quiet, it is 6 to 8 ms | 1.2 s | 2 ms | 3 ms |
| Refused calls | 613 | 0 | 0 |
| All GETs, with those of clients and the probes | 111,596 | 8,752 | 3,021 |
| New connections | 102,215 | 1,776 | 119 |
| Most `calls` slots of one node | 538 | 290 | 12 |
| The rebuild has ended after | | 35 s | 15 s |

The rebuild starts at 10 s. The next 5 s had 378 GETs, with those of clients, which is under 0.9 for each MB. Few reads need the archive afterwards, so the 26 ms say little about the latency beside a long rebuild.
From 5 to 10 s, the month-old p99 was 104, 189 and 125 ms, on an archive with a p99 of 60 ms.
A second run of the last column had a month-old p99 of 25 ms, a recall p99 of 2 ms, 63 ms from 5 to 10 s, and 364 GETs in the next 5 s. With one service of 560 requests a second, they were 55, 2 and 61 ms, with 693 GETs.

The permits by themselves, with no rebuild and 20 requests a second for each service: a node used at most 224 `calls` slots before, and 1 after. The recall p99 was 2 ms in both runs, because the node has 512.

## Cost on 300 nodes

The control group gets no request. A service gets about one GET for each 16 MiB, or for each 4 MiB of large values, if the groups of a pack are within one sorted run. A group with payloads in many packs costs a GET for each.
A node has at most 64 MiB of the scan in flight. While the archive fails, those GETs draw on the budget of the limiter, and finished attempts stay.
