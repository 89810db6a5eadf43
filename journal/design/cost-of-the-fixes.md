# What the fixes cost

`tiermem-bench turn` ran on release builds of 86a5a7f and 0a2f2b8, alternately and three times each, on a 32-vCPU AMD EPYC VM with the
servers on 8 vCPUs. Each cell has the three runs in order. No run had an error or a wrong answer.

| Options | Figure | 86a5a7f | 0a2f2b8 |
|---|---|---|---|
| `--groups 10000 --duration 15` | Turns/s | 8,390; 13,116; 6,846 | 13,876; 10,288; 10,529 |
| | Server CPU a turn, us | 566; 503; 741 | 538; 602; 615 |
| `--groups 5000 --duration 12 --rate 2000` | Recall p50, ms | 0.80; 0.76; 7.79 | 1.07; 1.02; 2.01 |
| | Commit p50, ms | 5.4; 3.4; 39.1 | 4.3; 4.0; 10.4 |
| | Server CPU a turn, us | 2,271; 2,444; 1,908 | 2,603; 2,562; 2,593 |
| Both | Time that the vCPUs waited for the host, s | 0; 0; 226 | 0; 30; 44 |

The host was busy in the last three runs, so the throughput shows no order. In the first two pairs, a recall at a fixed rate takes
0.26 ms longer, which fits the additional network hop of each read, and a turn takes 5% to 15% more CPU time.

## A cold scan on a nearly full tier

`interference --case cold-scan --server-cpus 5 --groups 1000 --rate 100 --quiet 8 --warmup 5 --recovery 20` ran in the same way, on 8 vCPUs.

| Figure | 86a5a7f | 32a53493 |
|---|---|---|
| Evicted month-old files | 236; 489; 613 | 0; 0; 0 |
| Month-old p99, ms | 146; 162; 170 | 9.8; 6.9; 9.9 |
| Recall p99, ms | 6.0; 7.1; 5.3 | 6.2; 6.2; 5.5 |

## `turn` on 1e165c78

The method is the same, but the peers ran after each command of 1e165c78. The vCPUs waited 147 s for the host in its third run, and under 1 s in the others.

| Load | Figure | 86a5a7f | 1e165c78 |
|---|---|---|---|
| Saturation | Turns/s | 8,717; 10,321; 8,832 | 11,899; 8,730; 9,886 |
| | Server CPU a turn, us | 575; 521; 574 | 587; 629; 552 |
| 2,000 turns/s | Recall p50, ms | 0.82; 0.77; 0.78 | 1.02; 1.05; 4.74 |
| | Commit p50, ms | 3.96; 3.80; 3.96 | 3.99; 4.22; 23.7 |
| | Server CPU a turn, us | 2,463; 2,425; 2,352 | 2,550; 2,595; 2,282 |
| 300 turns/s | Recall p50, ms | 0.78; 0.71; 0.82 | 0.91; 1.02; 1.60 |
| | Commit p50, ms | 1.89; 1.80; 2.00 | 1.76; 1.84; 3.70 |

The throughput shows no order. In the two undisturbed pairs, a recall takes 0.13 to 0.30 ms longer, and a turn at 2,000 a second 4% to 7% more CPU time.
`turn` sets no TTL, so it does not measure the heartbeat round of TIME-8.

## 5bcd8680 against 95fe88a6

Both were built without LTO, and ran alternately on an idle 32-vCPU AMD EPYC VM, with the sampling of [`time_breakdown.py`](where-the-time-goes.md). The host withheld at most 1.1 s of CPU time in a run.
No run was discarded, none had an error or a wrong answer, and all six waves passed their gates.

| Command | Figure | 95fe88a6 | 5bcd8680 |
|---|---|---|---|
| `wave --wave-percent 50 --rate 2500` | Demotion rate, MB/s | 159; 151; 156 | 157; 151; 143 |
| | Quiet recall p50, ms | 1.8; 1.8; 1.9 | 2.3; 2.5; 2.2 |
| | Quiet recall p99, ms | 8.8; 8.8; 8.3 | 11.7; 11.0; 11.4 |
| | Quiet commit p50, ms | 3.8; 3.5; 3.9 | 4.9; 5.4; 4.8 |
| | Busy CPUs of the nodes while quiet | 5.7; 5.9; 5.9 | 6.1; 6.2; 6.0 |
| | Recall p99 in the wave, ms | 9.9; 11.2; 15.8 | 21.4; 60.4; 15.2 |
| | Commit p99 in the wave, ms | 25; 47; 57 | 106; 271; 84 |
| | Month-old p99 in the wave, ms | 12.9; 16.4; 25.1 | 26.3; 42.3; 22.9 |
| | Ratio of recall p99 in the worst 10 s | 2.7; 3.6; 3.1 | 4.4; 20.2; 2.7 |
| `turn --groups 3000 --warmup 2 --duration 8` | Turns/s | 13,106; 13,852; 14,849 | 13,349; 15,155; 13,198 |
| | Server CPU a turn, us | 576; 545; 495 | 554; 495; 578 |

The throughput at saturation shows no order. **At the fixed rate, the fixes cost about 4% more CPU time, and about 30% more latency while quiet,** in every pair; the CPUs are 79% busy there.
The commit p99 in the wave is worse in every pair too. The runs do not show which fix causes that.

## 7e60a55b against 95fe88a6

Both were built without LTO, and ran alternately on a 32-vCPU AMD EPYC VM, 95fe88a6 first, with random seeds and without sampling or peers. Each run was one `wave` and then one `turn`.
No run was discarded or repeated, none had an error or a wrong answer, and all six waves passed their gates.
**The host disturbed the third pair heavily, and two other runs slightly.** Its figure covers a whole run, so it does not show which period was affected.

| Command | Figure | 95fe88a6 | 7e60a55b |
|---|---|---|---|
| Both | Time that the vCPUs waited for the host, s | 0.5; 8.2; 286 | 15.3; 0.6; 130 |
| | CPU time of the VM, s | 1,494; 1,543; 1,465 | 1,614; 1,561; 1,698 |
| `wave --wave-percent 50 --rate 2500` | Demotion rate, MB/s | 186; 185; 146 | 175; 175; 178 |
| | Demotion rate, objects/s | 1,119; 1,123; 881 | 1,058; 1,060; 1,048 |
| | Archive requests for each pack, without latency probes | 1.36; 1.32; 1.67 | 2.49; 2.57; 2.55 |
| | Recall p50 before the wave, ms | 1.1; 1.5; 9.8 | 1.5; 1.3; 1.8 |
| | Recall p50 after the wave, ms | 1.2; 1.5; 1.7 | 1.9; 1.4; 2.4 |
| | Recall p99 before the wave, ms | 4.7; 7.1; 51.2 | 7.6; 5.1; 10.9 |
| | Recall p99 after the wave, ms | 5.1; 7.3; 9.4 | 11.8; 5.9; 13.8 |
| | Commit p50 before the wave, ms | 2.2; 3.3; 27.0 | 3.3; 2.9; 4.4 |
| | Commit p50 after the wave, ms | 2.4; 3.1; 3.7 | 4.4; 3.1; 6.1 |
| | Commit p99 in the faster quiet period, ms | 7.2; 11.2; 16.3 | 11.8; 8.5; 16.7 |
| | Busy CPUs of the nodes before the wave | 5.1; 5.7; 5.3 | 5.9; 5.7; 5.9 |
| | Recall p99 in the wave, ms | 5.0; 8.5; 99.3 | 10.7; 8.9; 16.3 |
| | Ratio of recall p99 in the wave | 1.06; 1.20; 10.62 | 1.41; 1.75; 1.49 |
| | Recall p99 in the worst 10 s, ms, derived from its ratio | 7; 11; 125 | 23; 11; 33 |
| | Ratio of recall p99 in the worst 10 s | 1.5; 1.6; 13.4 | 3.1; 2.1; 3.0 |
| | Commit p99 in the wave, ms | 7.8; 15.2; 176.1 | 19.4; 14.6; 26.7 |
| | Ratio of commit p99 in the wave | 1.08; 1.37; 10.82 | 1.65; 1.72; 1.60 |
| | Month-old p99 in the wave, ms | 5.8; 7.9; 102.6 | 14.1; 7.8; 18.9 |
| | Slowest direct read of the disk in the wave, ms | 4; 16; 36 | 8; 31; 5 |
| | Seconds from the last upload to a cost ratio of 1.15 | 26; 24; 23 | 26; 25; 26 |
| | Cost of three NVMe copies over that of the year of history | 6.1; 6.2; 6.1 | 6.5; 6.1; 6.3 |
| `turn --groups 3000 --warmup 2 --duration 8` | Turns/s | 14,037; 12,722; 9,066 | 10,238; 11,984; 12,735 |
| | Server CPU a turn, us | 515; 544; 634 | 629; 586; 533 |
| | Recall p50, ms | 11.0; 13.0; 20.1 | 18.7; 12.6; 14.1 |
| | Recall p99, ms | 117.2; 116.6; 84.5 | 167.3; 139.1; 127.6 |
| | Commit p50, ms | 35.1; 48.2; 85.5 | 52.4; 41.1; 45.3 |
| | Commit p99, ms | 72.0; 94.4; 158.0 | 104.4; 84.2; 93.4 |
| | Device writes a turn, KiB | 70.7; 68.0; 67.0 | 74.6; 73.3; 71.3 |

**In every pair, 7e60a55b makes more archive requests for each pack, 2.55 against 1.36 by the medians.** At saturation, it also writes 6% to 8% more bytes for each turn, and has a higher recall p99.

In the first two pairs, its wave is 5% to 6% slower, and its three latency ratios are higher: 95fe88a6 met the targets of the recall and commit ratios in both, and 7e60a55b in neither.
It also serves 27% and 6% fewer turns there. The third pair reverses all of these, and the medians of `turn`, 11,984 against 12,722, differ by less than the range of either commit.
The quiet latencies show no order: in each of the first two pairs, the run that waited longer for the host has the higher recall latency. The runs do not show which fix causes a difference.

The tails of the wave are far lower than [those of 901a6887](final-measurements.md), which the manual had. That is no evidence of a gain: the slowest direct read of that VM's disk took 120 to 147 ms.

## bb754afa against acfe92bb

bb754afa adds object TTLs, the early apply, boxed futures, wait counters and the new archive path. These are three alternating runs of
`turn --groups 3000 --duration 10s`, with `cargo build --release` and the generator of each commit, on 8 of 32 vCPUs of an idle VM. The saturated runs use a tmpfs. No run had an error or a wrong answer.

| Load | Figure | acfe92bb | bb754afa |
|---|---|---|---|
| 2,000 turns/s | CPU, us | 1,758; 1,692; 1,806 | 1,760; 1,904; 1,817 |
| | Recall p99, ms | 2.81; 2.55; 2.75 | 2.72; 2.96; 3.03 |
| | Commit p99, ms | 5.18; 5.09; 5.40 | 5.28; 5.64; 5.66 |
| Saturation | Turns/s | 13,469; 16,041; 15,742 | 15,771; 15,147; 16,459 |

At 2,000 turns/s, the median CPU time is 3% higher and the p99 latencies 8 to 9%. The ranges overlap, so three runs cannot tell that from noise.
