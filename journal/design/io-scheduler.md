# I/O scheduler

## Problem

Background reads and writes fill the device queue, and foreground reads wait behind them. A fixed rate
limit would need tuning for each disk. Without a scheduler, a flood raised the p50 of a 16 KiB read about
2x with one store and 7x with five stores on one disk.

Figures come from `segment_bench flood`: 2,400 to 3,000 paced reads a second, first alone and then beside
16 closed-loop tasks that read 1 MiB and, every fourth time, write 1 MiB. **The machine and its one virtio
disk were shared**, at load averages of 26 to 84. The quiet p99 alone ranged from 1.3 to 7.4 ms, so p50 is
the only reliable column. The p99 ratio of 1.2 is not demonstrated here; it needs an idle machine.

## Design

Two mechanisms, because feedback is too slow for the tail:

1. **A bound.** Under foreground load, one chunk of at most 256 KiB is in flight, and chunks are evenly spaced.
2. **Feedback.** The baseline is the p90 and p99 of windows with almost no background work. In other
   windows, the controller counts operations slower than the baseline times a tolerance, and changes the
   rate by +15% to -25%. Counting needs no percentile of a small window.

Rejected by reasoning, not built:

- *Frequent pauses to measure the baseline.* Nodes that share a disk would measure each other's background
  work and raise each other's limits. So pauses come every 10 s, or every second while the rate is at the
  floor or there is no baseline.
- *Strict priority.* A long repair would starve the scrub. A waiting chunk gains one class every 250 ms.
- *A permit that callers hold.* A caller that held it across a segment read would deadlock. `acquire` only
  charges the rate; the bound applies inside the store.

## First attempt: stuck at the floor

Commit `9d66dce` had a tolerance of 1.15 for disk reads and 1.5 for writes, a decrease of up to 50%, and a
floor of 5% of the measured request throughput, at least 8 MiB/s. It protected p50, but moved only 14 and
19 MB/s with one store, and 65 and 75 MB/s with five, against a requirement of 139 MB/s. I had assumed that
latency spikes mean interference. Here most had other causes, and each halved the rate, which then needs
five good windows to recover.

The second version changed these together, so their separate gains are unknown: tolerances of 1.5 for disk
reads and 2 for writes (1.15 stays for whole requests), a decrease of at most 25%, a floor of 10% and at
least 16 MiB/s, and a ceiling of four times the recent demand instead of two.

## Result

Every run of the second version, as quiet -> flood, in microseconds:

| Stores | Scheduler | Background MB/s | p50 | p99 |
|---|---|---|---|---|
| 1 | on | 43 | 511 -> 503 | 2,573 -> 2,956 |
| 1 | on | 202 | 478 -> 514 | 7,358 -> 6,964 |
| 1 | on | 342 | 393 -> 371 | 4,167 -> 2,734 |
| 1 | on | 139 | 518 -> 549 | 4,244 -> 2,121 |
| 1 | on | 282 | 475 -> 472 | 1,589 -> 977 |
| 1 | on | 156 | 495 -> 530 | 2,740 -> 3,165 |
| 1 | off | 1,266 | 492 -> 996 | 1,912 -> 5,857 |
| 1 | off | 1,043 | 377 -> 1,042 | 1,367 -> 28,039 |
| 1 | off | 1,052 | 467 -> 1,234 | 4,114 -> 7,097 |
| 1 | off | 1,094 | 510 -> 1,169 | 4,527 -> 5,884 |
| 1 | off | 1,426 | 464 -> 925 | 2,574 -> 3,958 |
| 1 | off | 1,375 | 507 -> 849 | 2,210 -> 3,272 |
| 5 | on | 162 | 435 -> 543 | 1,831 -> 9,629 |
| 5 | on | 177 | 471 -> 543 | 2,519 -> 5,336 |
| 5 | on | 492 | 499 -> 628 | 3,837 -> 2,858 |
| 5 | off | 1,634 | 440 -> 3,265 | 7,346 -> 11,527 |
| 5 | off | 1,484 | 439 -> 3,121 | 2,668 -> 12,435 |
| 5 | off | 1,791 | 465 -> 2,876 | 1,295 -> 10,022 |

With one store, the median p99 ratio is 0.8 with the scheduler and 1.6 without; with five, 2.1 and 4.7. Five
stores are the weak case: their schedulers do not coordinate, so five chunks can be in flight and the
floors add up. One run with one store missed 139 MB/s.

## Convergence without noise

`scheduler/tests.rs` runs the controller against modeled devices, with 2,000 requests a second:

| Device | Rate with a quiet period first | Rate with probes only |
|---|---|---|
| 20% slower at 100 MiB/s | 46 MiB/s | 60 MiB/s |
| 20% slower at 1,000 MiB/s | 464 MiB/s | 600 MiB/s |
| No interference | the device's limit | the device's limit |
| 10x slower at any rate | 15 MiB/s (the floor, less probes) | 15 MiB/s |

The same constants settle at a slowdown of 9 to 12% on devices that differ tenfold.

## A floor that nodes share

In a real cluster, a floor of 10% of the request throughput had no relation to the rate that a wave needs, and
five floors added up. The floor is now `scheduler.rate` divided by `scheduler.nodes_per_disk`. On a slow disk it
is limited to that share of half the request throughput, but not below 16 MiB/s. The tables above predate this.
The schedulers of one disk still do not coordinate their chunks in flight. Nodes now also report the latency of
whole reads, and charge steps of CPU work. `wave.md` has the measurements.

The limit for a slow disk no longer derives from the request throughput; see "Second round" in `wave.md`.

Uploads, deletions and index changes follow the rate with budgets of their own; see "Third round" in `wave.md`.
