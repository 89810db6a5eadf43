# Earlier and further figures

The manual gives one current figure for each question. This entry keeps the measurements that it had beside those, in the wording of commit 91b796a1.
[Final measurements](final-measurements.md) has the single runs of `wave` and `turn`.

## `turn` beside the previous release

Commit c8bf7d13 alternated with f5579644. At saturation it served 16% fewer turns, and at 300 turns/s its recall p99 was higher. At both fixed rates, it used less CPU time and committed sooner.

| Figure | tiermem | Previous release | PostgreSQL | Valkey | Target |
|---|---|---|---|---|---|
| Turns/s | 12,084 (11,852 to 13,237) | 14,460 (13,596 to 14,662) | 4,207 (4,159 to 4,424) | 15,374 (15,163 to 21,304) | 24,000; missed |
| tiermem's rate over the other's | | 0.87 (0.84 to 0.90) | 2.91 (2.68 to 3.15) | 0.78 (0.57 to 0.86) | 2, 5 and 2; missed |
| Server CPU a turn, us | 591 (558 to 603) | 505 (500 to 518) | 1,131 (1,055 to 1,144) | 280 (249 to 284) | 320; missed |
| Recall p50, ms | 22.3 (14.4 to 22.4) | 15.6 (15.5 to 19.1) | 0.4 (0.4 to 0.4) | 11.9 (10.4 to 12.5) | |
| Recall p99, ms | 163.2 (98.6 to 201.3) | 95.4 (64.5 to 99.6) | 1.3 (1.2 to 1.4) | 46.9 (31.0 to 47.1) | |
| Commit p50, ms | 43.9 (35.6 to 44.7) | 43.3 (40.0 to 52.7) | 2.5 (2.4 to 2.6) | 34.9 (33.5 to 37.9) | |
| Commit p99, ms | 142.6 (102.0 to 166.8) | 78.7 (76.7 to 87.7) | 27.0 (26.2 to 28.2) | 133.8 (93.6 to 139.9) | |
| Device writes a turn, KiB | 74 (72 to 75) | 69 (67 to 69) | 120 (118 to 120) | 52 (52 to 52) | |

| Turns/s | Figure | tiermem | Previous release | PostgreSQL | Over PostgreSQL's | Target |
|---|---|---|---|---|---|---|
| 300 | Server CPU a turn, us | 2,622 (2,462 to 2,860) | 3,201 (3,021 to 3,418) | 1,727 (1,690 to 1,945) | 1.47 (1.46 to 1.52) | 1; missed |
| 300 | Recall p50, ms | 0.95 (0.89 to 1.01) | 0.96 (0.87 to 1.02) | 0.48 (0.46 to 0.54) | 1.93 (1.87 to 1.98) | 1; missed |
| 300 | Recall p99, ms | 2.85 (2.78 to 2.87) | 2.39 (2.02 to 2.40) | 1.23 (1.11 to 1.43) | 2.26 (2.00 to 2.56) | 1; missed |
| 300 | Commit p50, ms | 1.51 (1.37 to 1.57) | 1.73 (1.64 to 1.95) | 1.63 (1.60 to 1.87) | 0.86 (0.84 to 0.92) | 1 |
| 300 | Commit p99, ms | 4.13 (3.64 to 4.19) | 4.04 (3.37 to 4.14) | 9.36 (8.19 to 24.61) | 0.39 (0.17 to 0.51) | 1 |
| 300 | Device writes a turn, KiB | 143 (140 to 149) | 177 (168 to 180) | 147 (143 to 147) | | |
| 2,000 | Server CPU a turn, us | 1,492 (1,488 to 1,518) | 2,643 (2,636 to 2,678) | 1,393 (1,383 to 1,505) | 1.07 (1.01 to 1.08) | 0.6; missed |
| 2,000 | Recall p50, ms | 0.91 (0.89 to 0.91) | 1.15 (1.15 to 1.17) | 0.56 (0.55 to 0.62) | 1.63 (1.45 to 1.63) | 1; missed |
| 2,000 | Recall p99, ms | 2.82 (2.75 to 2.87) | 3.14 (3.13 to 3.47) | 20.61 (18.69 to 28.62) | 0.14 (0.10 to 0.15) | 1 |
| 2,000 | Commit p50, ms | 1.79 (1.75 to 1.80) | 4.82 (4.53 to 4.96) | 2.16 (2.14 to 2.44) | 0.81 (0.74 to 0.84) | 1 |
| 2,000 | Commit p99, ms | 5.25 (4.97 to 5.55) | 10.10 (9.89 to 112.13) | 27.15 (26.00 to 36.06) | 0.19 (0.15 to 0.19) | 1 |
| 2,000 | Device writes a turn, KiB | 128 (128 to 129) | 143 (140 to 175) | 127 (127 to 132) | | 70; missed |

## `wave` beside the previous release

Commit aa3dd5b4 alternated with f5579644.

| Figure | tiermem | Previous release | Target |
|---|---|---|---|
| Recall p99 before the wave, ms | 5.8 (5.6 to 6.8) | 9.6 (7.9 to 15.1) | |
| Recall p99 after the wave, ms | 7.1 (6.3 to 7.7) | 7.5 (6.1 to 10.0) | |
| Recall p99 in the wave, ms | 7.1 (6.5 to 8.5) | 11.4 (7.9 to 19.2) | |
| Ratio | 1.16 (1.04 to 1.46) | 1.14 (1.06 to 3.12) | 1.2; missed in one run |
| Recall p99 in the worst window, ms, derived from its ratio | 14 (11 to 21) | 25 (19 to 32) | |
| Ratio of the worst window | 2.46 (1.89 to 3.12) | 2.49 (2.47 to 5.31) | 1.5; missed |
| Month-old p99 in the wave, ms | 8.9 (8.0 to 10.6) | 13.6 (9.6 to 22.7) | 10; missed in one run |
| The lower quiet commit p99, ms | 9.0 (8.9 to 10.8) | 16.5 (13.8 to 21.2) | |
| Commit p99 in the wave, ms | 23.2 (21.5 to 51.4) | 116.9 (71.2 to 177.0) | |
| Commit ratio | 2.59 (2.00 to 5.80) | 5.53 (4.31 to 12.86) | 1.5; missed |
| `disk_read` p99 in the wave, ms | 4.9 (4.7 to 6.9) | | |
| `disk_read` maximum in the wave, ms | 47 (39 to 66) | | |
| MB/s | 156 (147 to 156) | 164 (145 to 167) | 139 |
| Objects/s | 921 (918 to 950) | 981 (876 to 1,012) | 833 |
| Seconds from the last upload to a cost ratio of 1.15 | 25 (23 to 25) | 22 (20 to 28) | 60 |
| Cost of three NVMe copies over that of the year of history | 6.4 (6.1 to 6.5) | 6.0 (5.7 to 6.3) | 5 |
| Archive requests for each pack, without latency probes; no byte was read back | 1.75 (1.74 to 1.84) | | 1.5; missed |

Two single runs of commit 7d3cf9c0 had `--wave-percent 100 --quiet 14`, and disk stalls in their quiet periods:

- With `--scheduler off`, a wave of 4 GB ran at 547 MB/s, and raised recall p99 from 11 to 29 ms and commit p50 from 3.7 to 52 ms.
- With `--kill-node`, no request failed, and requests resumed within 616 ms. Recall p99 from 2 s on was **58 ms**, against 23 in the last quiet period. Month-old p99 from 60 s on was 8.2 ms.
  The wave ran at 168 MB/s, and the cost ratio was still **1.196** after 52 s.

A capped disk has been measured on one machine only with an
[earlier data path](wave-with-earlier-data-path.md). `crates/tiermem-bench/plot_wave.py` draws two JSON reports.

## First reads

These are three runs of commit 7e6097be. The files of 1 MiB alone had a p99 of 4.7, 10.3 and 10.7 ms from NVMe. A file of up to 1 MiB took one GET.

## Search

At 15c30631, other reads beside searches had a p50 of 1.3 ms.

## Lifetime

In three runs before fcf5666f, `live_cost_ratio` was 1.013 (1.010 to 1.013), `cold_share` 80.0% and `ideal_cold_share` 80.5%.

## Oscillation

One run with damping had at most 2 archive moves and 23 DRAM moves a day, an `upload_ratio` of 1.09, and 13,032 GETs: each unread record
leaves its active group after five minutes, and its archive copy is read back first.
[The journal](oscillation.md#before-aging-within-a-group) has the comparison with `--damping off`.

## Migration methods

`methods` moves a group of 8 MiB from NVMe to the archive in four ways, beside a writer and a reader. It fails if a read
is stale or mixes versions, or if log catch-up abandons an attempt. It takes `--seed`, `--timeout`, `--json` and
`--trials COUNT` (10), and stores its data under `TMPDIR`.

It runs in one process. The shard state machine, three segment stores with fsync, the pack store and the archive service
with its default latency are the production code, and so is the state machine of log catch-up. Each Raft entry is
modelled as a delay of 1 ms, the index is in memory, and there is no DRAM tier and no network between nodes.

| Method | Steps |
|---|---|
| `log_catch_up` | The product: copy a snapshot, catch up twice with new records and blobs, cut over |
| `copy_on_write` | Copy a snapshot and cut over. Later writes go to new local copies and stay there |
| `copy_and_validate` | The same, but start again if the group has changed, at most five times |
| `dual_write` | Copy a snapshot, while each commit also waits for its own upload |

The writer starts a commit every 10 ms, or when the previous one ends. It appends one record of 32 KiB, or overwrites 16
states of 32 KiB. These are the medians and ranges of three runs of commit 7e6097b on an idle 8-vCPU AMD EPYC VM; each run is the mean of
ten trials. `remaining_bytes` are the live bytes that are not in the archive at the end.

| Writer | Method | `completion_ms` | `copied_bytes`, MiB | `remaining_bytes`, MiB | `abandoned_attempts` | Commit p99, ms |
|---|---|---|---|---|---|---|
| None | `log_catch_up` | 203 (191-220) | 8.04 | 0 | 0 | |
| None | The other three | 196-216 | 8.04 | 0 | 0 | |
| Appends | `log_catch_up` | 483 (472-486) | 9.09 | 0.43 | 0 | 5.4 (5.0-6.4) |
| Appends | `copy_on_write` | 207 (196-220) | 8.04 | 0.64 | 0 | 4.4 (4.3-5.2) |
| Appends | `copy_and_validate` | Never | 46.6 | All | 5 | 6.3 (6.0-6.7) |
| Appends | `dual_write` | 276 (272-290) | 8.13 | 0 | 0 | 194 (174-234) |
| Overwrites | `log_catch_up` | 199 (196-207) | 8.04 | 0.50 | 0 | 7.4 (5.4-10.1) |
| Overwrites | `copy_on_write` | 197 (197-199) | 8.04 | 0.50 | 0 | 6.0 (5.7-7.4) |
| Overwrites | `copy_and_validate` | Never | 40.2 | All | 5 | 6.6 (6.5-6.7) |
| Overwrites | `dual_write` | 257 (257-292) | 9.04 | 0 | 0 | 219 (147-225) |

Under appends, log catch-up takes two more PUTs than copy-on-write, and moves the records of that time too.

## Single calls

They were measured before c0978d06.

The figures are from one run with `--server-cpus 0` on an otherwise idle 8-vCPU AMD EPYC VM. A cell is
Rust / Python / CLI in ms, and `-` was not measured. The CLI figure includes the start of the process, its connections
and a pipe.

| Call | 100 B | 100 KB | 100 MB |
|---|---|---|---|
| Get after a move to DRAM | 0.9 / 1.1 / 13 | 1.1 / 1.6 / 12 | 275 / 208 / 460 |
| Get from NVMe | 1.4 / 1.7 / 12 | 1.7 / 2.0 / 12 | 107 / 217 / 391 |
| Get 100 B of the value | 1.3 / 1.3 / 11 | 1.2 / 1.3 / 10 | 0.9 / 0.9 / 9 |
| Move from NVMe to DRAM | 5.5 / 5.7 / 16 | 5.4 / 5.7 / 16 | 471 / 473 / 459 |
| Put | 3.5 / 4.0 / 14 | 4.1 / 4.4 / 14 | 272 / 271 / 372 |
| Append (16 MiB in the last column) | 3.8 / 4.0 / 15 | 3.6 / 3.9 / 14 | 57 / 68 / 139 |

One group gets at most a fifth of the DRAM tier, so a part of the 100 MB value always comes from NVMe. The first row
of that column differed by up to four times in another run.

| Call | 10 objects or records | 1,000,000 |
|---|---|---|
| Get | 1.1 / 1.2 / 10 | 0.9 / 1.0 / 18 |
| Get a random object | 1.1 / 1.2 / 10 | 1.4 / 1.4 / 10 |
| Read 10 objects by prefix | 0.8 / 1.1 / - | 0.6 / 0.6 / - |
| List 10 names | 1.1 / 1.2 / 10 | 0.7 / 0.9 / 7 |
| List groups | 1.4 / 1.3 / 10 | 0.9 / 1.0 / 7 |
| Stat an object | 1.0 / 1.0 / 9 | 0.6 / 0.7 / 7 |
| Stat the group | 1.3 / 1.4 / 9 | 0.8 / 0.9 / 7 |
| Explain | 1.7 / 1.7 / 10 | 1.9 / 1.9 / 9 |
| Put | 3.5 / 3.7 / 13 | 3.4 / 3.7 / 13 |
| Delete an object | 1.7 / 2.2 / 11 | 1.6 / 2.0 / 11 |
| Delete all objects but one by range | 2.0 / - / - | 6.9 / - / - |
| List directly after that | 1.1 / 1.2 / 9 | 3.5 / 2.4 / 12 |
| Delete the group directly after that | 2.3 / - / - | 33 / - / - |
| Delete an intact group | 1.7 / - / - | 7.0 / - / - |
| List all names | 1.4 / 1.4 / 10 | 1,782 / 3,510 / 1,207 |
| Read the last 10 records | 1.4 / 1.5 / 16 | 1.0 / 1.1 / 11 |
| Read 10 records by offset | 0.8 / 0.9 / - | 0.7 / 0.8 / - |
| Append | 3.8 / 3.9 / 14 | 3.1 / 3.4 / 13 |
| Delete the trace | 3.1 / - / - | 2.3 / - / - |
| Read all records | 1.0 / 1.0 / 11 | 157 / 357 / 794 |

The CLI lists 10,000 names a page, and the other two list 1,000. A scan passes over deleted index rows until the index is
compacted, so a listing or a group deletion is slower for a while after many objects have been collected.

A read of 1,000 objects of 16 KiB through Rust takes 20 ms from DRAM. From NVMe it takes 32 ms if they are adjacent
on the disk, and 52 ms if each needs its own disk read. Python adds 4 to 5 ms.

| Stream of 1 GiB | Put | Get | Client peak memory, put / get | Peak memory of a node |
|---|---|---|---|---|
| Rust | 3.1 s | 0.9 s | 109 / 57 MiB | 135 MiB |
| Python | 4.0 s | 3.9 s | 93 / 45 MiB | 206 MiB |
| CLI | 3.4 s | 3.4 s | 86 / 38 MiB | 286 MiB |

The last two rows include a pipe to the benchmark. From a file in memory and to `/dev/null`, Python takes 2.4 s and
0.7 s, and the CLI 2.3 s and 1.1 s. An upload keeps its first 64 MiB for a retry. The rows share one cluster, whose nodes
retain freed memory.

## Scaling

The commit that added a figure is in parentheses.

### 10 and 300 machines (ccd6a0f2)

Measured with `tiermem-bench scale`, once for each row: 2,000 groups and 133 turns/s
for each machine, TLS, five zones, a 512 MiB DRAM tier, and a wave of 100 MB for each machine. The machines are AMD EPYC
VMs on shared hosts. Their network is a tunnel that runs on their own cores, and their speeds differ
by up to a factor of two. The first figures are from before the wave. They were measured with commits in two rounds.

| Machines | Turns/s | Turns for each CPU second of the nodes | Recall p50; p99 | Recall p99 with the wave |
|---|---|---|---|---|
| 10 with 2 cores | 1,319 | 208 | 8.1 ms; 45 ms | 76 ms |
| 300 with 2 cores | 40,016 | 197 (95% of 10 machines) | 9.0 ms; 57 ms | 57-82 ms, with two machines destroyed |

The work for each turn hardly grows with the cluster, but **the p99 target of 50 ms is missed**.
A shard gets about 66 turns a second, so hardly anything is batched,
and more than half of the CPU time is in the kernel. No run had a failed turn at this rate or a wrong
answer. The final read was complete.

The run on 300 machines:

The cluster had 600 shards and eight archive machines with two cores. Eighteen generators with four cores ran
`scale --groups 600000 --rate 40000,40000,40000,40000,40000 --duration 30s --wave-size 30GB --wave-after 40s`.
Two machines that shared eight shards were destroyed 4 s into the wave.

| Figure | Measured | Target |
|---|---|---|
| Turns | 6.0 million in 150 s; at least 39,886 a second in every 10 s window | 40,000 a second |
| Answers | No error and no wrong answer; the final read of all groups and files was complete | |
| Recall p99 | Above the target in every 30 s stage (**miss**); the longest recall took 4.9 s | 50 ms |
| Turns for each CPU second, over the whole run | 179, against 192 on 10 machines: 93% | 85% |
| Full redundancy | The last replica was replaced after 53 s, of which 20 s is `failure_timeout`; 2.5 GB copied. `status` was healthy 57 to 67 s after the loss. | |
| Wave | 30 GB in 80 to 90 s | |
| Idle node, without data, 30 s after `init` | Median 1.9% of a core, and 2.5% with 10 machines. The busiest node used 6.1% and 356 sockets. With the preloaded data, 2-3% (**miss**); the current build uses less. | 2% |
| Resident memory of a node at the end | Median 790 MB, maximum 990 MB | |

The test machines account for a part of the latency, and the archive machines limited the wave:

| Under that load | CPU busy, of 200% | Of that, the tunnel | Round trip of a UDP echo, p50; p99 |
|---|---|---|---|
| Node machines | 129-149% | 24-27% | 2.5 ms; 13-19 ms, and 7 ms when idle |
| Generators, with 400% | 183-193% | 44-47% | 4-6 ms; 25-43 ms |
| Archive machines, in the wave | 112-154%, and the host took another 20-40% | 25-34% | 9-39 ms; 104-544 ms |

These are ranges over 10 s windows; CPU is the median machine. The echo ran at a raised priority, outside tiermem.
A recall needs at least one round trip from the generator and one between nodes. On ten such machines, **recalls
wait for cores**: the threads of a node ran for 48-71% of the time and waited in the run queue for 89-169%. A disk write took 0.15 ms
at most, and one TCP segment in 7,000 was retransmitted on the worst machine. Recall p99 there was 42-55 ms until segment compaction began, and 96-209 ms with it.

Nodes limit their concurrent uploads, and `status` waits for up to 5 s in a large cluster. Neither is measured on 300 machines.

### Growth (f20d0839)

Five nodes on one 8-vCPU VM served `scale --groups 6000 --rate 50 --duration 400s --wave-size 300MB --wave-after 1s`. After 20 s, 295 nodes
on three more such VMs joined at once, with `cluster.max_moves_per_node = 16`. This is one run, at commit `f20d083`.

| Figure | Measured | Target |
|---|---|---|
| Duration | 600 shards within 63 s; no open move after 242 s. Each node then had 8 to 12 replicas and 2 or 3 leaders. | |
| Answers | No error and no wrong answer; the final read was complete | |
| Copied bytes | 3.81 GB, where the new nodes' share of the final data is 3.18 GB: 1.20x | 1.2x |
| Archive | No upload. 48 MB of the 300 MB were downloaded (**miss**). | None moves |
| Recall p99 of a 20 s window | Up to 2.2 s, and 0.2-0.5 s afterwards: 98 nodes saturate a VM | |
| Idle node with data and archive probes, after an earlier such run | Medians of 1.4, 1.5 and 1.9% of a core on the three VMs; at most 2.1%. | 2% |

### Memory (f20d0839)

**A busy node needs about 1 GiB beside `dram.capacity`.** Five nodes with a 64 MiB DRAM tier, on one 8-vCPU VM, served
`turn --groups 4000 --rate 1100 --duration 1740s` without an error. This is one run, at commit `f20d083`, with a sampling heap profiler.

| MiB on a node, DRAM tier included | 5 min | 10 | 15 | 20 | 25 | 29 | After the final read |
|---|---|---|---|---|---|---|---|
| Live heap, median | 401 | 408 | 456 | 412 | 478 | 459 | 396 |
| Resident, median | 734 | 808 | 843 | 862 | 944 | 955 | 1,020 |

The live heap has no trend after five minutes. Its largest parts are the rows of the index (160 MiB), its block cache (64 MiB), and
`cluster.log_retention` for each replica. The resident size follows the highest peak so far, because a node keeps freed memory: it
rose by about 85 MiB in one step after 23 minutes. No longer run was measured.

### Joins, drains and failures (ae1b6b62 and 7c836cf1)

| Event, at 133 turns/s a machine | Measured | Target |
|---|---|---|
| Two neighboring machines of 50 destroyed | No client error; longest recall 721 ms; full redundancy after 33 s, of which 20 s is `failure_timeout`; 1.9 GB copied | |
| Join of an eleventh machine | 20 s; 923 MB copied, for a share of about 1.1 GB; recall p99 148-168 ms against 47 ms before (**miss**) | 1.2x the bytes; 1.5x the p99 |
| Drain of one machine of 11 | 22 s; 1,201 MB copied for its 1,360 MB of segments, and 3.5 MB read from the archive; recall p99 144-225 ms against 98 ms before (**miss**) | The same |
| Both at 50 turns/s a machine | 843 MB for a share of 837 MB, and 834 MB for 918 MB of segments; no archive traffic; recall p99 68-88 ms against 26 ms, and 96 ms against 31 ms (**miss**) | The same |
| Join and drain on 50 one-core machines | 2.08 GB copied for two mean nodes of 2.4 GB | 1.2x |
| Growth from 5 to 300 nodes, in a model of the balancer | 1.06x the necessary replica moves | 1.2x |
| Planned restart, five local processes | No client error; longest call 156 ms | No error |
| Failover of an idle shard, five local processes | At most 586 ms in 56 samples | 1 s |

The p99 figures in that table are those of 10 s windows, on 2-vCPU machines.

On six 4-vCPU VMs that were 34-44% busy, a seventh joined and was drained six times under `scale --groups 6000 --rate 800`, at commit `7e6097b`.
Recall p99 was 17-29 ms in the 10 s before each event. No turn failed and no answer was wrong.

| Event | Copied | Duration | Recall p99 over the event, against before: median (range) | Target |
|---|---|---|---|---|
| Join | 355-729 MB | 7-12 s | 2.0x (1.8-3.1x) (**miss**) | 1.5x |
| Drain | 389-790 MB | 5-12 s | 2.0x (1.5-2.6x) (**miss**) | 1.5x |

Moves follow foreground latency, at a lower priority than repairs. A lower `cluster.max_moves_per_node` slows a join; that is not measured.

### Zone outages (848f15b5)

These rows are single runs of local processes on 14 cores and a tmpfs, on a machine whose other cores were saturated. The first three have 500 turns/s,
and no failed turn or wrong answer. The zone outages among them have a `failure_timeout` of 20 s.

| Case | Measured | Target |
|---|---|---|
| All 30 nodes restart | Longest gap 1.2 s; healthy after 5 s | A gap of 3 s |
| A second zone of 30 nodes fails as soon as `status` is healthy | No shard stops; longest gap 1.9 s | None stops |
| A zone of 45 nodes with 1,024 shards fails, in two runs | Longest gaps 0.7 and 2.6 s (**miss**). Single copies for 6 and about 10 s. In the first, recall p99 was 14 ms in the repair and 74 ms after the return, against a disturbed 92 ms before, and the cluster was healthy 17 s after the return. The second was overloaded before the failure, and not healthy after 28 s. | 1.5 s; 2x |

### Density (0c8e56bb)

Measured once, with `tiermem-bench density --endpoints ... --wave-duration 10m` just after commit `9bc6290` (method), on five
4-vCPU AMD EPYC VMs with 16 GiB each, a shared host and TLS. Each node held 50 million index entries and led
10 million objects. The page cache was not limited, and could hold the whole index.

| Figure, for one node | 1 million entries | 50 million | Target |
|---|---|---|---|
| Index files, version log included | 87 B an entry | 81 B; 87 B in the wave | 150 B |
| Peak resident memory, with an empty DRAM tier | | 1.2-1.3 GiB | 2 GiB |
| Recall p99, median and range of three 10 s windows | 15.3 ms (11.9-15.5) | 19.8 ms (19.1-25.3): 1.30x | 1.5x |
| CPU without requests | 5% of a core | 7-10% on two nodes whose index compaction had ended; that took about four minutes after the import | |
| Of that, the thread of the placement loop and the other background loops | | 0.5-0.9% on all five; 2% in the wave | |
| Three kills and restarts in the wave, with an empty page cache | | all 11 replicas active in 2.0-2.3 s; healthy in 7.5-11.9 s | Serving in 10 s |
| Wave of 3 million objects, over its first 600 s and a third of the objects | | 1,672 objects/s | 833 |
| Recall p99 in that wave | | 20-53 ms; 156-177 ms in the three windows with a kill | |

Around the second and third restart, the wave **fell to about 240 objects/s for 90 s**, probably because disk stalls made the scheduler limit background work. The cluster was healthy
after each restart and at the end.

| Cost | Measured in an earlier run |
|---|---|
| Disk for each entry on each of its five replicas | 81 B with three local copies. Objects written one at a time compress less. |
| Memory after a restart, mostly Bloom filters and block indexes | 344 MiB, so at most 7 B an entry |
| Caches and buffers, independent of the entry count | About 1.2 GiB at the peak of the import |
| CPU of one replica to import an entry, compaction included | 43 us |
| CPU of all five replicas to upload an object | 370 us |

## Compression (5db9dc66)

Up to 32 KiB of a commit and 160 KiB of a read are converted on the thread of the request. Larger ones use threads of a lower priority.

| Data | Object | Logical / stored | Stored / `zstd -3` | Packs / `zstd -3` | Commit ms: off; on | Read ms: off; on | Range of 1 KiB, ms: off; on |
|---|---|---|---|---|---|---|---|
| Agent conversations in JSON, from tau-bench | 256 B | 1.6 | 1.00 | 1.15 | 0.9; 0.9 | 0.4; 0.4 | |
| | 1 KiB | 2.2 | 1.00 | 1.06 | 1.1; 0.9 | 0.5; 0.4 | |
| | 8 KiB | 3.6 | 1.00 | 1.01 | 1.1; 1.0 | 0.5; 0.4 | 0.5; 0.4 |
| | 128 KiB | 8.2 | 1.00 | 1.00 | 2.6; 1.6 | 0.6; 0.6 | 0.6; 0.4 |
| | 1 MB | 11.8 | 1.00 | 1.00 | 7.2; 7.8 | 1.7; 2.1 | 0.4; 0.9 |
| | 8 MiB | 14.2 | 0.96 | 0.96 | 29; 43 | 12; 10 | 0.5; 0.9 |
| Documentation of Rust crates and Debian packages | 1 KiB | 1.9 | 1.00 | 1.05 | 1.5; 0.9 | 0.7; 0.4 | |
| | 128 KiB | 4.2 | 1.00 | 1.00 | 2.3; 3.0 | 0.5; 0.6 | 0.4; 0.5 |
| | 2 MiB | 4.2 | 1.09 | 1.09 | 13; 16 | 7.0; 6.3 | 0.6; 0.9 |

## Targets of `interference` that the manual does not list

The slow-node cases also require that the leaderships of the node return, and that no shard changes its leader more than twice. `node-loss` kills a node at 70% of saturation, and limits both ratios to 2,
also during the recovery. The peak rate of `retry-storm` is that of 256 such clients without the victim.

## Fault tests

These are the commands of `tiermem-verify`.

| Command | What it does | Latest result |
|---|---|---|
| `simulate --seed N --count N` | Runs whole nodes on simulated devices, with lost unsynced writes, delayed, duplicated and reordered messages, and 25 kinds of fault, with wrong clocks, slow links and copies of the cluster. Each seed varies the traffic and replays exactly; `RUST_LOG=info` shows its events. | About 500 seeds pass. |
| `simulate --plant BUG` | Plants one of 33 bugs. They do not exist in a release build. | The tests catch each one: 16 with random seeds, and 24 with scripted scenarios. |
| `cargo test -p tiermem-verify --test scenarios` | Crashes a node at each step of a commit and a migration, writes at each step of a promotion, and replays faults that other tiered stores shipped. | All pass |
| `model restart`, `model membership`, `model cutover`, `model one-round` | Explores every state of a bounded model. `--without RULE` shows why a rule is needed. `one-round` checks the commit with attached payloads. | No counterexample within the bounds |
| `chaos --seed N --duration 60m` | Injects 27 kinds of fault into real processes on loopback. | Of 23 rounds in two runs, one [failed](../bugs/erase-30-missed-deadline.md) on an overdue erasure. The longest other recovery took under a minute. |
| `record --endpoints ...` | Runs the same traffic and checks against a cluster into which you inject faults. | Seven machines for 385 s: after power losses of one, two and all, rolled-back, wiped and full disks, partitions, a slow link, a capped disk and two destroyed machines, all 59,600 answered commits and 56,238 answered reads are right, and the cluster becomes healthy without an operator |
| `upgrade` | Under load, upgrades five nodes one by one, rolls them back, upgrades again and finalizes. Without `--new-binary`, a debug build acts as the next version. | No commit or read fails, and the history is valid. |
| `zone-outage` | Under load, kills one of three zones at 63% NVMe use, restarts it, and kills a second one once `status` is healthy. `--warm-copies` measures month-old reads instead. | [Zone outages](../../docs/reference/scaling.md#zone-outages) |
| `failover --trials 50` | Times each shard of a failed leader until it commits and reads again. `--faults` also takes `idle-kill`, `idle-pause` and `terminate`. | In ten trials of each fault, the longest outage is 578 ms after a kill, 743 ms after a pause and 633 ms after a cut; for an idle leader, 556 ms after a kill and 666 ms after a pause. No client call fails. The 117 samples are too few for a p99 of each fault. |

The figures of `record` are from commit 82f9740. Those of `failover` do not cover commits in one round.
`failover` ran on loopback, with three clusters at once on 32 cores.

| Addition | Share of seeds | What it does |
|---|---|---|
| Pipelined reads | 3 in 4 | A read takes the path of the pipeline first, and a stream if the node defers it. |
| Streams | 1 in 2 | A commit arrives in parts of random sizes. A retry may use other parts, or one message. |
| Cancellations | 1 in 2 | The handler of a call is dropped at a random suspension point. A stream without its end must have no effect. Other commits are retried or abandoned. |
| Byte ranges | 2 in 5 | A read selects several ranges of each object, also across payloads and past the end. |
| Upgrade | 1 in 4 | The cluster starts at the previous cluster version, and is finalized during the faults. All nodes run this build. |
| Bursts | 1 in 11 | 16 to 64 clients make eight calls each without pauses, just as a fault is injected. |
| Large values | 1 in 13 | Values of up to 5.5 MiB and records of up to 1.5 MiB are written, moved and read. |
| Audit of the Raft log | 1 in 3 | The real log runs on a simulated disk in every seed. Here, copies of it also lose power during their writes, which drops, tears or reorders them. Each recovery must find a prefix of the batches that includes all synced ones. |

The seeds of `cargo xtask test` must exercise every addition. Below cluster version 6, a model in memory replaces the files of the Raft log.
