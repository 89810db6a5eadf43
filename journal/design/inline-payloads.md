# Small payloads in the Raft entry, io_uring, and one hot group

## Problem

A commit writes its payloads to three segments and then proposes an entry: two rounds, each with an
fsync. The [first profile](turn-throughput.md) suggested two remedies, payloads inside the entry and
io_uring. It also left open whether commits to one group overlap.

**Neither remedy is kept.** Inline payloads cut the latency of a lone commit by 35% to 47%, but cost 17%
to 37% of the turns at saturation. io_uring changes nothing measurable. Commits to one group are
pipelined.

The prototypes are in the history only, on top of 201d15f. Check out 558db1d to run all three.

| Commit | Experiment | Switch |
|---|---|---|
| 558db1d | Payloads in the entry | `TIERMEM_INLINE_BYTES=2048` |
| f2e9ba9 | io_uring for segment writes | `TIERMEM_IO_URING=link` or `dsync` |
| 58671d1 | `hot-group`: commits to one group, without recalls | |

## Method

One release binary ran on five 8-vCPU AMD EPYC VMs with shared hosts (Linux 7.3, ext4, virtio). Each VM
held a whole cluster of five nodes and the generator, so there was no network delay. Each variant ran
three times on each VM in rotating order. Figures are medians of those 15 runs. A ratio compares a run
with the unchanged design in the same VM and round, and is given as median (range); it need not equal
the ratio of the medians. The unchanged design alone ranged from 6,269 to 10,554 turns/s.

No run had an error or a wrong answer. Each `hot-group` run ends by killing all nodes, restarting them,
and comparing the trace and the state with the acknowledged commits, so it also reads inline bytes from
the index. A power loss was not tested.

## Payloads in the entry

A payload up to the threshold gets no segment copy. Its bytes are in the commit entry, and apply stores
them in an index row of their own, which is deleted with the payload. The leader writes them through to
DRAM as before, and a miss reads the row. At 2 KiB only the two trace records of a turn are inline, so a
holder syncs one segment instead of two. At 16 KiB a turn without a blob writes no segment.

Inline payloads are never uploaded or demoted, and the row audit of the shard rejects them. A product
would need both, so the prototype understates the cost of the design.

`turn --groups 3000 --duration 5s`, 512 clients:

| Threshold | Turns/s | Ratio | CPU us a turn | Disk KiB a turn | Recall p99 ms | Commit p99 ms |
|---|---|---|---|---|---|---|
| **0** | 8,314 | | 677 | 55 | 50 | 84 |
| 2 KiB | 6,791 | 0.81 (0.68-1.04) | 851 | 70 | 60 | 102 |
| 16 KiB | 4,744 | 0.63 (0.54-0.81) | 1,324 | 113 | 100 | 163 |

Five seconds hold few compactions of the index, so each VM also made one run with `--warmup 10s
--duration 30s`:

| Threshold | Turns/s | Ratio | CPU us a turn | Disk KiB a turn | Recall p99 ms | Commit p99 ms |
|---|---|---|---|---|---|---|
| **0** | 7,589 | | 736 | 55 | 58 | 90 |
| 2 KiB | 6,668 | 0.83 (0.80-0.90) | 929 | 90 | 63 | 110 |
| 16 KiB | 6,010 | 0.74 (0.69-0.84) | 1,019 | 134 | 81 | 157 |

I do not know why 16 KiB does better in the long run than in the short one. The inline preload may still
be compacting in the short run.

Commit p50 of a lone client, from `hot-group`. The small commit appends one record of 1 KiB, and that of
a turn has 14 KiB:

| Threshold | 1 KiB, ms | Ratio | Turn, ms | Ratio |
|---|---|---|---|---|
| **0** | 3.59 | | 3.82 | |
| 2 KiB | 1.78 | 0.53 (0.29-0.76) | 3.28 | 0.98 (0.61-1.34) |
| 16 KiB | 1.83 | 0.58 (0.41-0.92) | 2.24 | 0.65 (0.49-0.78) |

At `--rate 1000`, an eighth of saturation, 16 KiB halves the commit p50 and saves CPU. It does not
improve the commit p99, and both thresholds had a worse recall p99 in 13 of 15 runs:

| Threshold | Commit p50 ms | Commit p99 ms | Recall p99 ms | CPU us a turn | Disk KiB a turn |
|---|---|---|---|---|---|
| **0** | 5.8 | 15.7 | 6.4 | 4,482 | 85 |
| 2 KiB | 6.0 | 19.1 | 11.4 | 4,382 | 89 |
| 16 KiB | 3.3 | 15.0 | 12.6 | 3,916 | 121 |

The 2 KiB threshold looked the most promising, because one foreground segment halved the CPU of a write
in the [segment benchmark](segment-store.md). That guess was wrong. A lone turn gains nothing, since its
two segment fsyncs already run in parallel. And at saturation a batch shares its fsync among many turns,
while bytes are not shared. Moving 2 KiB from three segments to five logs and five index flushes should
add 14 KiB a turn, and the short run shows 15. The long run shows 35: trace records are never
overwritten, so each compaction copies them again, on five nodes.

CPU us a turn by thread, from one saturated run of 20 s on each VM:

| Threshold | Tokio workers and blocking pool | Log writer | Index flush | Index compaction |
|---|---|---|---|---|
| **0** | 626 | 41 | 16 | 9 |
| 2 KiB | 643 | 64 | 88 | 122 |
| 16 KiB | 623 | 157 | 121 | 124 |

So most of the loss is the index, which is a property of this prototype. But the first column shows no
gain to set against it: even without the payload round, the workers spend as much on larger entries and
five applies.

## io_uring

The task that writes a batch submits it, and a task of the same runtime polls the ring, so the blocking
pool is not involved. `link` is a write with a linked fdatasync. `dsync` is one write with `RWF_DSYNC`.
Reads and the Raft log are unchanged. `turn --groups 3000 --duration 5s`:

| Segment writes | Turns/s | Ratio | Faster runs | CPU us a turn | Ratio |
|---|---|---|---|---|---|
| **Blocking pool** | 8,314 | | | 677 | |
| `link` | 8,321 | 1.03 (0.83-1.35) | 8 of 15 | 653 | 0.97 (0.75-1.22) |
| `dsync` | 8,264 | 1.02 (0.79-1.32) | 9 of 15 | 675 | 1.00 (0.74-1.15) |

A lone client gains nothing from `link` either: p50 is 3.43 against 3.59 ms for 1 KiB, and 3.93 against
3.82 ms for a turn. A gain under about 10% would be lost in this noise. My explanation, which I did not
trace, is that the kernel runs the sync on a worker thread of its own, so the wake-ups only move. These
disks have no FUA; on one that has, `dsync` could omit the flush and deserves another run.

## One hot group

`hot-group` runs each level for one second, with unconditional commits to one group. Commits/s, and p50
in ms:

| Commit | Threshold | 1 client | 16 clients | 256 clients |
|---|---|---|---|---|
| 1 KiB | **0** | 277, 3.6 | 2,713, 5.8 | 16,614, 14.0 |
| 1 KiB | 2 KiB | 550, 1.8 | 3,532, 4.1 | 15,350, 15.5 |
| 1 KiB | 16 KiB | 538, 1.8 | 3,828, 4.0 | 17,953, 13.7 |
| Turn | **0** | 258, 3.8 | 2,131, 7.3 | 8,955, 27.8 |
| Turn | 2 KiB | 292, 3.3 | 2,003, 7.4 | 6,622, 36.1 |
| Turn | 16 KiB | 436, 2.2 | 2,742, 5.2 | 6,617, 38.3 |

Commits to one group are pipelined: 256 clients commit 60 times (1 KiB) and 35 times (turn) as often as
one. With a lock on the group the rate would stay that of one client. No lock is needed, because the
payload round does not read the group, and apply assigns versions and trace offsets. Commits with a
condition on the same version were not measured; only one of those can succeed.

The two rows of 1 KiB with a threshold run the same code, so their difference, up to 17%, shows the
noise.

## Decision

Keep payload first, and the blocking pool. The goal is turns for a given CPU and disk, and inline
payloads lose on both. What they win is about 2 ms of the median commit under light load, while the
target concerns p99. They would also need a second path through tiering, repair and the audit. io_uring
would add unsafe code and a kernel requirement.

Two cases could change this, and neither was measured. Across zones, the saved round is worth a network
round trip too. And a design that serves inline bytes from retained log files, instead of copying them
into the index, would avoid the flushes and compactions, though not the five copies. By the thread
table, it would at best come near today's CPU cost.
