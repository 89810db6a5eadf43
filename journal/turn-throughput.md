# Turn throughput: a first profile and three cheap changes

## Problem

The target is 300 us of server CPU for a turn. The first run took 2,227 us, at 2,182 turns/s, on an
8-vCPU VM that the five nodes shared with the load generator.

## What a turn costs

Counted from the code, for one recall and one commit without batching:

| Item | Count |
|---|---|
| Payload bytes written | 3 x 14 KiB, in two segments on each holder (short-lived and long-lived) |
| Raft log | 5 entries |
| fsyncs | 6 for payloads and 5 for the log |
| Peer messages | 8 for the read round, 4 for the payloads, 8 for the entry |
| Applies | 5, each with about 13 point reads and 18 writes of the index |
| gRPC calls | 2 |

The disk allows about 30,000 turns/s at 50 KiB. We write 64 KiB, so the bytes are on target. The CPU
is the limit. `perf` with call graphs, one worker thread for each node:

| Share | Where |
|---|---|
| 26% | Apply; 14% is index point reads and 10% the skip list of the memtable alone |
| 19% | `fdatasync` and `pwrite` |
| 14% | Context switches, which are expensive in a VM; partly inside the rows above |
| 11% | gRPC handlers and HTTP/2 |
| 6% | TCP sends |
| 5% | Flushes of the index |

No single item is large. At 1,200 turns/s a turn costs 4,000 us, and at 512 clients 1,200 us, so most
of the cost is per batch, not per turn: with five nodes, ten shards and two open segments, nearly every
batch holds one or two items.

## Attempts

One binary with a switch for each change; `turn --groups 3000 --duration 6s`, 128 clients, one run of
each on five 8-vCPU VMs. The VMs differ by a factor of two and drift, so only signs that repeat count.

| Change | Turns/s on the five VMs | Median gain | Kept |
|---|---|---|---|
| None | 3292, 2034, 2460, 1416, 2790 | | |
| Hash table in front of the memtable | 3086, 2169, 2680, 1591, 2883 | 7% | Yes |
| At least 1 ms between shared fsyncs | 3672, 2375, 2944, 1452, 2867 | 12% | No |
| At least 2 ms between shared fsyncs | 3998, 2680, 2769, 1643, 2788 | 16% | Yes |
| Followers apply up to 32 commands together | 3308, 2518, 2841, 1668, 2884 | 15% | Yes |
| Read rounds go to two peers instead of four | 3252, 2313, 2615, 1483, 2578 | 5% | No |
| All four, with 2 ms | 3313, 2698, 3336, 1516, 3404 | 22% | |
| The same with 512 clients | 4261, 4598, 5188, 2596, 4884 | | |

I expected most from the smaller read round, since it removes a fifth of all messages. But a read then
waits for the slower of two peers instead of the second of four. At 1,200 turns/s, recall p99 rose on
all five VMs (24 to 29, 22 to 27, 24 to 27, 74 to 78 and 21 to 31 ms). Recall p99 matters more, so it
is reverted; commit 4a5cbe1 has the code.

Two guesses without code, on one VM: one worker thread for each node instead of two gave 2,760 against
2,810 turns/s, and turning off the page purging of mimalloc gave 2,971. Neither is clearly beyond the
noise.

## Against the baseline and the peers

The default `turn` on an idle 32-vCPU VM, alternating with [the baseline](baseline.md): 4,852, 4,357 and
4,664 turns/s at commit 8c33e26, against 3,669, 3,798 and 3,698. The medians differ by 26%, and the
ranges do not overlap. That commit also has the other changes since the baseline. In the third run,
PostgreSQL reached 4,226 and Valkey 7,146. Twice the best peer is thus about three times today's rate,
which small changes like these will not reach.

## What I would try next

1. One fsync for payloads and log: small payloads inside the entry, or the log inside the segments.
2. An apply that touches fewer rows: keep file reference counts in memory and write them at a flush.
   Five applies alone take more than the whole budget.
3. io_uring from the event loop, in place of the blocking pool and the log thread, which cost two
   wake-ups for each batch.
