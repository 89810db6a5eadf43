# The cost of a wave after the loss of a node

## Problem

`wave --kill-node --wave-percent 100` ended with a cost ratio of 1.196, against a gate of 1.15.

## Method

c8bf7d13 ran at half the scale, on tmpfs: `--wave-percent 100 --wave-size 4.17GB --groups 10000 --rate 1250 --quiet 6 --warmup 10 --seed 7`, with `scheduler.rate = "112 MB"`.

| Run | Cost ratio | Seconds after the last upload |
|---|---|---|
| Without a kill | 1.133 | 19 |
| `--kill-node` | **1.337** | 60, the limit |
| `--kill-node --reclamation-timeout 150s` | 1.136 | 117 |

In the third run, the ideal is three copies of the fresh bytes and one of the 4,249 MB of warm bytes:

| Seconds after the kill | Event | Fresh, MB | Segments, MB | Over the ideal, MB | Ratio |
|---|---|---|---|---|---|
| 40 | The last upload | 2,016 | 16,454 | 6,157 | 1.53 |
| 60 | The repair starts, after `cluster.failure_timeout` | 2,133 | 12,256 | 1,606 | 1.13 |
| 80 | The earliest time at which the gate is checked | 2,254 | 14,152 | 3,141 | 1.26 |
| 114 | The repair has ended; it wrote 957 MiB | 2,446 | 16,798 | 5,212 | 1.40 |
| 130 | Compaction starts to free many segments | 2,545 | 17,543 | 5,657 | 1.43 |
| 158 | | 2,711 | 14,180 | 1,799 | 1.13 |

The packs stayed at their ideal of 4,597 MB. The ratio at 60 s is too low, because the copies of the lost node are still missing.

## Cause

All of the excess is garbage in segments, and none of it stays. The turns add about 70 MB of it each second. The repair outranks compaction in the scheduler and preempts its jobs.
Compaction therefore copied about 4 MiB/s during the repair, against 15 to 20 MiB/s before and after it. The gate is checked within those 52 s.

## Decision

Neither the gate nor the priority changes, so this run still misses the gate. A larger share for compaction would lengthen the time with two copies in order to save a minute of rent.

Compaction stayed slow for 16 s after the repair. That delay is unexplained.
