# Measurements of the data path

This measurement compares the sum of the changes to the data path,
commit 9cd72c0 ("new"), with the release 0840034 ("old") on an idle machine. It also includes every other change between the two.

## Result

Median and range of three runs:

| Figure | Old | New | Judgement |
|---|---|---|---|
| 300 turns/s: server CPU a turn | 5,274 us (5,187 to 5,563) | 4,044 us (3,809 to 4,077) | 23% lower |
| 300: recall p50 | 0.88 ms (0.87 to 0.94) | 0.78 ms (0.73 to 0.80) | Lower |
| 300: commit p50 | 2.82 ms (2.82 to 2.96) | 2.71 ms (2.53 to 2.77) | Slightly lower |
| 300: device writes a turn | 147 KiB (146 to 149) | 178 KiB (178 to 179) | **22% higher** |
| 2,000: server CPU a turn | 2,468 us (2,433 to 2,653) | 2,408 us (2,348 to 2,411) | Nearly equal |
| 2,000: recall p99 | 3.37 ms (2.75 to 4.05) | 2.52 ms (2.47 to 2.77) | Lower |
| 2,000: commit p50 | 7.61 ms (7.24 to 8.07) | 4.19 ms (4.15 to 4.44) | 45% lower |
| 2,000: commit p99 | 14.6 ms (10.7 to 15.0) | 9.04 ms (8.97 to 9.18) | 38% lower |
| 2,000: device writes a turn | 85 KiB (85 to 86) | 140 KiB (139 to 140) | **65% higher** |
| Saturation: turns/s | 13,529 (8,977 to 14,065) | 11,537 (11,467 to 12,481) | **Median 15% lower**, inside the old range |
| Saturation: server CPU a turn | 487 us (483 to 562) | 566 us (518 to 609) | **Median 16% higher**; the ranges overlap |
| Saturation: device writes a turn | 57 KiB (57 to 58) | 65 KiB (64 to 65) | **13% higher** |
| Idle cores | 0.059 (0.057 to 0.059) | 0.070 (0.070 to 0.075) | **19% higher** |
| Wave: recall p99 | 5.08 ms (4.27 to 9.81) | 3.37 ms (3.18 to 5.10) | Lower; the ranges overlap |
| Wave: cost ratio after 30 s | 1.192 (1.166 to 1.206) | 1.167 (1.161 to 1.169) | Both miss the gate of 1.15 |

Latency below saturation improved, and throughput did not. The new commit was slower at saturation in two of the three pairs, so a
regression is likely but not established. No experiment here attributes a difference to one change.

## Method and limits

One 32-vCPU AMD EPYC VM ran nothing else, with all servers on 8 vCPUs. Each commit was built with `cargo build --release` and used its own
`tiermem-bench`. The runs alternated, old first, without a warm-up run. Each run summed the CPU ticks of an empty `tiermem up` and
its six children over 10 s, from 6 s after the start, and then ran:

```sh
tiermem-bench turn --peers=postgresql --install-peers --rate 300 --groups 5000 --duration 15 --json
tiermem-bench turn --peers=postgresql --install-peers --rate 2000 --groups 5000 --duration 15 --json
tiermem-bench wave --wave-size 4GB --wave-percent 60 --groups 10000 --rate 2000 --warmup 10 --quiet 20 --reclamation-timeout 30 --json
tiermem-bench turn --duration 30 --json
```

- This is one series on one VM, whose host has other tenants, with random seeds. No run was repeated or dropped. The vCPUs waited 13.6 s for the
  host in old run 3, against 0.9 to 3.6 s in the others.
- The windows are too short for steady compaction. Saturation ran directly after the writes of the wave.
- The tag `baseline`, Valkey, PostgreSQL at saturation, the default wave, `--scheduler off` and separate machines were not measured.
- The count of system calls was `null` in every report, presumably because tracefs was not mounted. The old generator reports neither machine CPU nor context switches.
- The wave had 30 s for reclamation, not the default 60 s, and every run failed the cost gate. Whether 60 s suffice is unknown.
- The old wave ratio divides by the p99 before the wave, and the new one by the lower of two quiet periods, which is stricter.
- A month-old p99 rests on at most 113 reads, so it is about the maximum. The second quiet period had only 0 to 6 such reads, probably because
  the reduced history ran out of unread files.
- PostgreSQL's p99 at 2,000 turns/s varied from 15 to 119 ms for recalls, with the default of 16 connections. No other count was tried.

## Every run

No run had an error, a wrong answer or an unsent turn. Latencies are in ms, and CPU time in us a turn. A PostgreSQL row belongs to the run above it.

### 300 turns/s

| Run | Turns/s | Server CPU | Machine CPU | Context switches a turn | Device bytes a turn | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|---|---|---|---|
| Old 1 | 306 | 5,187 |  |  | 149,319 | 0.87, 1.97, 6.37 | 2.82, 5.64, 11.44 |
| PostgreSQL | 306 | 2,388 |  |  | 98,032 | 0.53, 3.44, 10.39 | 2.16, 7.14, 9.26 |
| New 1 | 302 | 4,044 | 4,258 | 99.8 | 182,637 | 0.78, 1.72, 2.47 | 2.71, 4.97, 7.21 |
| PostgreSQL | 302 | 1,912 | 1,820 | 40.1 | 98,805 | 0.53, 1.28, 3.13 | 1.86, 4.31, 7.69 |
| Old 2 | 302 | 5,274 |  |  | 150,182 | 0.88, 1.92, 3.35 | 2.82, 5, 8.25 |
| PostgreSQL | 302 | 1,820 |  |  | 97,773 | 0.5, 1.25, 1.91 | 1.74, 3.89, 5.93 |
| New 2 | 299 | 3,809 | 4,072 | 101.5 | 182,361 | 0.73, 1.48, 3.37 | 2.53, 4.55, 6.15 |
| PostgreSQL | 299 | 1,867 | 1,889 | 40.2 | 99,387 | 0.53, 1.29, 1.94 | 1.81, 3.87, 5.35 |
| Old 3 | 292 | 5,563 |  |  | 152,406 | 0.94, 2.02, 3.53 | 2.96, 5.22, 7.76 |
| PostgreSQL | 292 | 2,026 |  |  | 97,204 | 0.57, 1.37, 1.97 | 2, 4.43, 9.06 |
| New 3 | 303 | 4,077 | 4,260 | 100.0 | 183,130 | 0.8, 1.69, 3.17 | 2.77, 5.17, 6.61 |
| PostgreSQL | 303 | 1,902 | 1,891 | 40.0 | 98,268 | 0.52, 1.33, 2.57 | 1.85, 4.12, 5.57 |

### 2,000 turns/s

| Run | Turns/s | Server CPU | Machine CPU | Context switches a turn | Device bytes a turn | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|---|---|---|---|
| Old 1 | 1,993 | 2,653 |  |  | 87,042 | 1.13, 4.05, 16.59 | 8.07, 14.96, 26.96 |
| PostgreSQL | 1,975 | 1,995 |  |  | 90,302 | 0.64, 119.17, 146.69 | 2.86, 79.3, 150.78 |
| New 1 | 2,002 | 2,408 | 2,453 | 48.6 | 142,299 | 0.84, 2.52, 4.54 | 4.19, 9.04, 13.02 |
| PostgreSQL | 2,002 | 1,449 | 1,416 | 25.6 | 92,578 | 0.55, 59.58, 115.71 | 2.17, 38.37, 115.2 |
| Old 2 | 1,980 | 2,433 |  |  | 87,826 | 0.89, 2.75, 23.02 | 7.24, 10.66, 14.77 |
| PostgreSQL | 1,980 | 1,430 |  |  | 93,123 | 0.55, 14.94, 27.46 | 2.16, 14.2, 35.68 |
| New 2 | 2,014 | 2,411 | 2,468 | 47.2 | 143,726 | 0.87, 2.77, 4.29 | 4.44, 9.18, 12.76 |
| PostgreSQL | 2,014 | 1,505 | 1,498 | 25.2 | 91,499 | 0.6, 22.8, 37.38 | 2.38, 19.22, 45.18 |
| Old 3 | 2,011 | 2,468 |  |  | 86,694 | 0.98, 3.37, 19.42 | 7.61, 14.63, 29.5 |
| PostgreSQL | 2,010 | 1,409 |  |  | 91,928 | 0.55, 19.81, 36.35 | 2.17, 19.52, 43.97 |
| New 3 | 1,998 | 2,348 | 2,421 | 49.9 | 143,344 | 0.79, 2.47, 4.28 | 4.15, 8.97, 11.82 |
| PostgreSQL | 1,997 | 1,315 | 1,301 | 26.1 | 92,933 | 0.51, 15.82, 29.33 | 2.01, 14.07, 35.78 |

### Saturation

| Run | Turns/s | Server CPU | Machine CPU | Context switches a turn | Device bytes a turn | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|---|---|---|---|
| Old 1 | 14,065 | 487 |  |  | 58,342 | 19.22, 67.58, 125.25 | 47.84, 104.9, 135.29 |
| New 1 | 11,467 | 566 | 560 | 3.2 | 65,810 | 17.2, 93.38, 134.53 | 60.19, 157.7, 261.63 |
| Old 2 | 8,977 | 562 |  |  | 59,523 | 17.36, 141.44, 195.71 | 75.71, 294.91, 448.51 |
| New 2 | 12,481 | 518 | 515 | 3.0 | 66,285 | 17.34, 62.62, 91.9 | 52.35, 193.28, 312.58 |
| Old 3 | 13,529 | 483 |  |  | 58,647 | 19.15, 66.05, 102.85 | 49.89, 158.98, 309.76 |
| New 3 | 11,537 | 609 | 611 | 2.9 | 67,058 | 20.82, 101.63, 126.08 | 54.88, 208.64, 276.74 |

### Wave and idle

| Figure | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| Recall p50, p99 before | 1.48, 4.89 | 1.18, 5.44 | 1.21, 3.91 | 0.99, 3.45 | 1.76, 6.36 | 1.00, 5.85 |
| Recall p50, p99 in the wave | 1.65, 5.08 | 1.38, 5.10 | 1.35, 4.27 | 1.03, 3.37 | 2.21, 9.81 | 1.01, 3.18 |
| Recall p50, p99 after | | 1.03, 4.58 | | 1.02, 4.48 | | 0.90, 3.71 |
| Ratio | 1.04 | 1.11 | 1.09 | 0.98 | 1.54 | 0.86 |
| Worst window | 1.27 | 1.21 | 1.12 | 2.13 | 1.69 | 1.31 |
| Commit p50, p99 before | 8.28, 13.74 | 5.78, 21.62 | 7.58, 12.52 | 4.39, 10.82 | 9.54, 21.97 | 4.81, 20.29 |
| Commit p50, p99 in the wave | 9.57, 16.13 | 8.34, 21.26 | 8.56, 14.00 | 5.43, 12.36 | 11.30, 27.94 | 5.49, 10.94 |
| Commit p50, p99 after | | 4.89, 12.50 | | 4.80, 13.81 | | 3.98, 14.77 |
| Month-old p99 before (reads) | 11.25 (81) | 9.48 (67) | 9.84 (64) | 5.80 (48) | 10.19 (85) | 7.26 (59) |
| Month-old p99 in the wave (reads) | 8.03 (106) | 6.99 (95) | 6.56 (113) | 6.31 (63) | 12.21 (102) | 6.79 (61) |
| MB/s | 164 | 161 | 161 | 168 | 164 | 176 |
| Objects/s | 990 | 993 | 961 | 1,017 | 986 | 1,063 |
| Cost ratio | 1.166 | 1.161 | 1.206 | 1.169 | 1.192 | 1.167 |
| `gates_passed` | false | false | false | false | false | false |
| `history_three_copy_cost_ratio` | 6.66 | 6.27 | 6.39 | 6.67 | 5.77 | 6.98 |
| Node cores before, in the wave | 5.74, 5.81 | 5.45, 5.58 | 5.29, 5.59 | 5.31, 5.24 | 5.83, 5.72 | 5.13, 5.23 |
| Idle cores of `tiermem up` | 0.057 | 0.075 | 0.059 | 0.070 | 0.059 | 0.070 |

## Earlier measurements that were not repeated

### Saturation against the peers and `baseline`

The figures are from commit 7e6097b on an idle 32-vCPU AMD EPYC VM with one virtio disk, with all servers on 8 vCPUs.
A and B are two runs of `turn --peers --install-peers`, with the default client and shard counts. C is one run of commit
c186a3c with `--peers=valkey --duration 30s`. D is one of 93daa6e with `--peers --duration 300s --valkey-duration 30s`, and E
one of tiermem for 300 s; both include compaction. C and D ran on other VMs of the same type. No row had an error or a wrong answer.

| Run | System | Turns/s | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 | Server CPU a turn | Device writes a turn |
|---|---|---|---|---|---|---|
| A | tiermem | 13,871 | 22, 82, 121 ms | 46, 94, 137 ms | 521 us | 57 KiB |
| A | PostgreSQL 18.6 | 4,130 | 0.4, 2.0, 8.5 ms | 2.9, 9.2, 16 ms | 1,362 us | 70 KiB |
| A | Valkey 9.1.0 | 14,090 | 15, 45, 65 ms | 51, 130, 200 ms | 477 us | 52 KiB |
| B | tiermem | 13,758 | 18, 146, 202 ms | 38, 77, 97 ms | 524 us | 57 KiB |
| B | PostgreSQL 18.6 | 3,578 | 0.5, 1.5, 3.1 ms | 3.0, 12, 27 ms | 1,157 us | 70 KiB |
| B | Valkey 9.1.0 | 11,347 | 17, 54, 71 ms | 48, 155, 194 ms | 295 us | 52 KiB |
| C | tiermem | 10,947 | 17, 65, 90 ms | 64, 211, 283 ms | 521 us | 57 KiB |
| C | Valkey 9.1.0 | 9,936 | 20, 61, 105 ms | 71, 188, 252 ms | 545 us | 52 KiB |
| D | tiermem | 12,869 | 19, 65, 106 ms | 50, 168, 358 ms | 519 us | 58 KiB |
| D | PostgreSQL 18.6 | 2,087 | 0.5, 2.2, 8.1 ms | 3.2, 118, 289 ms | 1,608 us | 237 KiB |
| D | Valkey 9.1.0, 30 s | 8,169 | 28, 58, 188 ms | 100, 164, 305 ms | 257 us | 52 KiB |
| E | tiermem | 12,250 | 20, 101, 155 ms | 51, 164, 266 ms | 541 us | 58 KiB |

| Rate of tiermem over that of | A | B | C | D | Target |
|---|---|---|---|---|---|
| Valkey, the best peer | 0.98 | 1.21 | 1.10 | 1.58 | 2, missed |
| PostgreSQL | 3.36 | 3.84 | | 6.16 | 5, missed except in D |

Run B came after 490 GB of writes, and Valkey used only 3.3 of the 8 vCPUs in it. The host may have throttled the
disk, so B may overstate both ratios. **D probably overstates them too.** The peers ran last, and used only 3.4 and 2.1 vCPUs.
PostgreSQL wrote over three times its usual bytes, presumably for the checkpoints of a WAL that must fit 78 GB of free disk.
Valkey's logs do not fit that disk for 300 s. tiermem takes about 67 GB.

Against the tag `baseline`, commit 016d951 is 1.67 times as fast. These are the median and range of three alternating
runs of `turn --concurrency 1024` on another VM of the same type, all without errors:

| Commit | Turns/s | Recall p99 | Commit p99 | Server CPU a turn |
|---|---|---|---|---|
| `baseline` | 7,052 (6,911 to 7,475) | 130 ms (122 to 161) | 208 ms (190 to 242) | 1,045 us (969 to 1,079) |
| 016d951 | 11,786 (10,357 to 15,585) | 75 ms (56 to 107) | 169 ms (89 to 179) | 471 us (456 to 525) |

Below saturation, in one run each of 7e6097b, only the lone client meets the p99 targets of 5 ms for recalls and 15 ms
for commits:

| Load on tiermem | Turns/s | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|
| `--concurrency 1 --groups 500` | 300 | 0.7, 1.3, 2.4 ms | 2.5, 4.5, 13 ms |
| `--rate 3000` | 2,989 | 1.2, 11, 43 ms | 9.6, 24, 53 ms |

### The default wave

`wave` and `wave --scheduler off` at commit 58d93c2, on the same type of VM. All three runs with the scheduler passed both gates.

| Figure | Feedback, median (range) of three runs | Off, one run | Target |
|---|---|---|---|
| Recall p99, quiet | 7.4 ms (5.7 to 8.4) | 12 ms | |
| Recall p99 in the wave | 7.5 ms (6.1 to 15) | 19 ms | |
| Ratio | 1.06 (0.89 to 1.97) | 1.64 | 1.2, missed in one run; at least 3 when off, missed |
| Worst window | 1.29 (1.16 to 2.86) | 1.69 | 1.5; missed in one run |
| Month-old p99, quiet | 12 ms (7.3 to 13) | 13 ms | |
| Month-old p99 in the wave | 10.8 ms (8.0 to 20) | 20 ms | 10 ms; missed in two runs |
| Commit p99 in the wave | 22 ms (19 to 29) | 94 ms | |
| MB/s | 161 (160 to 162) | 679 | 139 |
| Objects/s | 973 (965 to 984) | 4,050 | 833 |
| Time from the last upload to a cost ratio of 1.15 | 24 s (23 to 29) | 7 s | 60 s |
| Cost of three NVMe copies over that of the year of history | 6.2 (6.1 to 6.3) | 5.7 | 5 |
