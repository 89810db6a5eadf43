# Tenant isolation

## Problem

[Admission](admission.md) shared slots fairly, but not latency. Two causes showed in the timelines and the code:

- The pauses of bulk work ended once a step had waited 500 ms, which 1,000 downloads always do. The disk stayed saturated, and the commit p50 of the victim rose from 4 to 19 ms.
- A tenant with 256 calls in flight filled every queue behind the admission.

## Design

| Part | Reason |
|---|---|
| Pauses shrink with the length of the queue, up to a round of 2 s. A write costs its three copies. | Streams must not time out, but need not run at full speed for that. |
| A tenant is backlogged by its demand, and the latency of the others limits its slots. | The earlier throttle judged by rate, which the throttle itself lowers. |
| A backlogged tenant keeps 1.5 times its earlier rate, in a token bucket. | The earlier throttle starved the largest tenant in any slowdown. |
| Searches have a throttle like that of bulk work. | They could occupy 16 threads of each node. |
| All tasks of a connection move to bulk threads together, and large payload calls have their own peer connection. | The tasks share the lock of HTTP/2. |
| Those threads have nice 5, `SCHED_BATCH` and a slice of 20 ms. | `SCHED_IDLE` would starve them on a busy machine. The alternatives were not measured. |
| Polls and socket bytes are charged to the tenant of a connection. | One mechanism covers all transports. It feeds only the diagnosis; the throttles count slots and bytes. |

## Measurements

The command and the machine are those of `docs/reference/interference.md`. Each cell is **one run of 7 s**: the disturbed recall and commit p99 in ms, and the rate of the neighbor.
The quiet p99s were 5 to 7.5 ms and 8 to 13 ms.

| Neighbor | Before (dd643bb9) | Throttles alone | With bulk threads |
|---|---|---|---|
| Downloads | 13.5, 71; 76% of solo | 8.9, 19; 61% | 9.6, 25; 32% |
| Uploads | 28, 35; 202 MB/s | | 15.9, 33; 152 MB/s |
| Large pages | 10.9, 16; 22/s | 9.9, 16; 34/s | 11.7, 19; 28/s |
| Cold readers | | | 16.6, 51 |
| Retry storm | 180, 279; 28% of the peak | 183, 262; 13% | 179, 174; 21% |
| Twice the capacity | 96, 195; 8,607 turns/s | 14.3, 24; 2,410 | 16.5, 28; 1,968 |

Beside `tiermem-bench search --duration 2s`, the p99 of other reads rose from 1.62 to 3.50 ms.

**The gain comes from the throttles. That of the bulk threads is not shown,** except for the recall p50 in the retry storm (41, 28 and 12 ms). They may cost download rate: a pause is
proportional to the duration of its step, which a low priority lengthens. But the host also delayed the runs of the last column, by 5.4 s of vCPU time against under 1 s.
Each node had eight workers here, so nodes with two may differ. The accounting was not timed.

The latency beside an overload costs that neighbor three quarters of its rate.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Ignore the latency of every backlogged tenant | On a loaded machine, the victim itself became backlogged. All throttles ended, and its p99 reached 5 s. | Ignore only a tenant that sends faster than before, and only for the throttle of small calls. |
| One increase of a capacity in 5 ms | By calculation, the usual tail of 1,200 calls a second keeps a throttle at its floor. | Every timely call raises it. |
| Start bulk work at half a step | By calculation, a lone upload after a small call would take eight times as long. | Four steps |
| A scenario with 30 closed-loop readers of 2 MiB against one | The 30 completed 609 reads beside 20. Probably their steps take no simulated time in DRAM, and never queue. | Not in the suite; it needs a held permit that makes the steps queue. |

## The bulk threads were removed

They are in the history up to the parent of 5af0394b. One binary ran with and without them. Each cell is one run of 8 s beside builds: the recall and commit p99 in ms, and the rate of the neighbor.

| Neighbor | With | Without |
|---|---|---|
| Downloads | 22, 41; 39% of solo | 18, 50; 56% |
| Downloads | 15, 54; 35% | 26, 61; 50% |
| Uploads | 70, 114; 123 MB/s, with quiet p99s of 35 and 54 | 28, 48; 188 MB/s |
| Uploads | 17, 42; 146 MB/s | 38, 45; 162 MB/s |
| Large pages | 14, 20; 20/s | 21, 31; 51/s, at the same ratios |
| Twice the capacity | 29, 47; 3,236 turns/s | 23, 36; 2,343 turns/s |

The recall p99 was lower with them in three pairs, and higher in three. Bulk work was slower with them in all five pairs. The noise could hide a gain of a third, and nodes with two workers were not measured.
They did help in the [retry storm](retry-storm.md), until its calls waited in the clients. The separate peer connection for bulk work stays.

## Remaining work

- Commits beside downloads take over five times as long. The pauses are limited by the round of 2 s that 1,000 streams need.
- Cold readers are not paced, and neither are their checksums.
- Slow nodes, a lost node, joins and drains were not measured again.
- Two rounds of all neighbors at a load average of 110 to 400 had quiet p99s of up to 88 ms, and are not reported. No answer was wrong. The victim got errors in two of those twelve runs:
  the tier was full beside the uploads (SPACE-5), and beside the overload even plain TCP exchanges took up to 1 s.
