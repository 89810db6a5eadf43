# Measurements of the data path

Two series compare the sum of the changes to the data path ("new") with the release 0840034 ("old") on an idle machine. They also include
every other change between the commits. The second series is the source of the `turn` figures in `docs/reference/benchmarks.md`.

## Second series: commit 0d33019

Median and range of three runs:

| Load | Figure | Old | New | Change of the median |
|---|---|---|---|---|
| 300 turns/s | Server CPU a turn, us | 4,946 (4,654 to 5,268) | 3,219 (3,126 to 3,485) | -35% |
| 300 turns/s | Recall p50, ms | 0.82 (0.77 to 0.87) | 0.81 (0.79 to 0.86) | -1%; the ranges overlap |
| 300 turns/s | Recall p99, ms | 1.67 (1.60 to 1.69) | 2.25 (2.10 to 2.26) | +35% |
| 300 turns/s | Commit p50, ms | 2.63 (2.42 to 2.81) | 1.94 (1.90 to 2.18) | -26% |
| 300 turns/s | Commit p99, ms | 4.56 (4.24 to 4.61) | 4.47 (4.37 to 5.12) | -2%; the ranges overlap |
| 300 turns/s | Device writes a turn, KiB | 151 (151 to 154) | 180 (179 to 180) | +19% |
| 2,000 turns/s | Server CPU a turn, us | 2,516 (2,491 to 2,539) | 2,510 (2,484 to 2,512) | 0%; the ranges overlap |
| 2,000 turns/s | Recall p50, ms | 0.99 (0.96 to 1.00) | 0.85 (0.85 to 0.86) | -14% |
| 2,000 turns/s | Recall p99, ms | 3.00 (2.94 to 3.60) | 2.80 (2.73 to 3.05) | -7%; the ranges overlap |
| 2,000 turns/s | Commit p50, ms | 7.61 (7.38 to 7.62) | 4.35 (4.33 to 4.40) | -43% |
| 2,000 turns/s | Commit p99, ms | 11.57 (10.99 to 12.73) | 10.56 (10.42 to 76.61) | -9%; the ranges overlap |
| 2,000 turns/s | Device writes a turn, KiB | 86 (85 to 87) | 143 (141 to 154) | +67% |
| Saturation | Turns/s | 14,992 (13,135 to 15,095) | 12,460 (12,284 to 12,986) | -17% |
| Saturation | Server CPU a turn, us | 457 (453 to 477) | 521 (495 to 526) | +14% |
| Saturation | Recall p50, ms | 18.1 (16.1 to 18.8) | 14.8 (14.7 to 14.9) | -18% |
| Saturation | Recall p99, ms | 59.9 (51.9 to 67.3) | 90.7 (84.6 to 96.2) | +51% |
| Saturation | Commit p50, ms | 47.7 (46.5 to 53.2) | 51.0 (50.4 to 53.4) | +7%; the ranges overlap |
| Saturation | Commit p99, ms | 84.5 (82.5 to 135.3) | 179.8 (150.7 to 193.0) | +113% |
| Saturation | Device writes a turn, KiB | 56 (55 to 56) | 66 (65 to 67) | +19% |
| Idle | Cores | 0.060 (0.057 to 0.063) | 0.008 (0.007 to 0.013) | -87% |

**Throughput at saturation has regressed.** Every new run was slower than every old run, and the first series had nearly the same
difference. Recall p99 at 300 turns/s, both p99 latencies at saturation and the device writes are also worse. Idle CPU, CPU at
300 turns/s and commit p50 at both fixed rates improved. No experiment here attributes a difference to one change.

### Method and limits of the second series

The type of VM, the builds and the alternation are those of the first series. Each run summed the CPU ticks of an empty `tiermem up`
and its six children over 10 s, from 10 s after the start, and then ran:

```sh
tiermem-bench turn --peers=postgresql --install-peers --groups 5000 --duration 12 --rate 300 --json
tiermem-bench turn --peers=postgresql --install-peers --groups 5000 --duration 12 --rate 2000 --json
tiermem-bench turn --groups 10000 --duration 15 --json    # new: also --peers --install-peers
```

- No run was repeated or dropped. The vCPUs waited 0.25 to 0.69 s for the host in each run.
- The windows, the groups at saturation and the VM differ from the first series, so compare old with new only within a series.
- At saturation, the peers ran after tiermem, with their default client and shard counts. Valkey used 6.9, 4.9 and 3.2 of the 8 vCPUs, and
  PostgreSQL 4.9 to 5.6, so the ratios may flatter tiermem.
- In new run 2, PostgreSQL had a commit p99 of 89 ms at 300 turns/s, and directly afterwards tiermem had 77 ms at 2,000. Both had more
  device writes than usual. A stall of the disk would explain both, but the cause is unknown.
- One CPU tick is 0.001 cores. The wave and the tag `baseline` were not measured.

### Every run of the second series

No run had an error, a wrong answer or an unsent turn. Latencies are in ms, and CPU time in us a turn. The row of a peer belongs to the run above it.
Idle cores were 0.060, 0.063 and 0.057 in the old runs, and 0.008, 0.013 and 0.007 in the new runs.

At 300 turns/s:

| Run | Turns/s | Server CPU | Machine CPU | Context switches a turn | Device bytes a turn | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|---|---|---|---|
| Old 1 | 295 | 4,654 |  |  | 157,348 | 0.77, 1.60, 2.38 | 2.42, 4.24, 6.08 |
| PostgreSQL | 295 | 2,516 |  |  | 97,979 | 0.59, 4.03, 12.77 | 2.31, 6.72, 10.44 |
| New 1 | 304 | 3,126 | 3,151 | 58.4 | 184,629 | 0.79, 2.10, 3.15 | 1.90, 4.47, 6.66 |
| PostgreSQL | 304 | 2,061 | 1,979 | 39.6 | 100,710 | 0.60, 1.56, 3.59 | 2.03, 4.57, 9.59 |
| Old 2 | 300 | 4,946 |  |  | 155,038 | 0.82, 1.67, 2.66 | 2.63, 4.56, 6.24 |
| PostgreSQL | 300 | 1,735 |  |  | 99,737 | 0.47, 1.14, 2.33 | 1.68, 3.85, 7.82 |
| New 2 | 299 | 3,219 | 3,291 | 57.2 | 182,940 | 0.81, 2.25, 3.79 | 1.94, 4.37, 5.97 |
| PostgreSQL | 299 | 1,825 | 1,780 | 40.0 | 191,410 | 0.50, 26.16, 86.46 | 1.75, 89.22, 122.11 |
| Old 3 | 300 | 5,268 |  |  | 154,869 | 0.87, 1.69, 2.36 | 2.81, 4.61, 7.08 |
| PostgreSQL | 300 | 1,861 |  |  | 99,575 | 0.51, 1.29, 2.77 | 1.82, 3.71, 5.61 |
| New 3 | 299 | 3,485 | 3,585 | 59.1 | 184,777 | 0.86, 2.26, 3.97 | 2.18, 5.12, 8.78 |
| PostgreSQL | 299 | 1,955 | 1,863 | 39.6 | 98,160 | 0.56, 1.34, 2.04 | 1.91, 4.04, 5.08 |

At 2,000 turns/s:

| Run | Turns/s | Server CPU | Machine CPU | Context switches a turn | Device bytes a turn | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|---|---|---|---|
| Old 1 | 1,998 | 2,516 |  |  | 87,584 | 0.99, 3.60, 28.18 | 7.61, 12.73, 20.18 |
| PostgreSQL | 1,998 | 1,752 |  |  | 82,803 | 0.52, 84.03, 115.14 | 2.29, 57.12, 122.50 |
| New 1 | 2,008 | 2,510 | 2,604 | 53.0 | 146,186 | 0.85, 2.80, 4.93 | 4.35, 10.56, 14.84 |
| PostgreSQL | 1,999 | 1,303 | 1,271 | 26.6 | 81,184 | 0.49, 15.50, 100.35 | 1.90, 12.73, 45.82 |
| Old 2 | 1,993 | 2,491 |  |  | 89,273 | 0.96, 2.94, 18.24 | 7.38, 10.99, 14.57 |
| PostgreSQL | 1,993 | 1,487 |  |  | 83,431 | 0.57, 6.54, 24.56 | 2.25, 8.25, 32.21 |
| New 2 | 2,008 | 2,484 | 2,593 | 52.9 | 157,283 | 0.85, 3.05, 17.65 | 4.33, 76.61, 100.42 |
| PostgreSQL | 2,008 | 1,429 | 1,406 | 25.8 | 94,760 | 0.56, 41.79, 110.33 | 2.17, 31.09, 57.98 |
| Old 3 | 1,983 | 2,539 |  |  | 87,277 | 1.00, 3.00, 24.14 | 7.62, 11.57, 20.05 |
| PostgreSQL | 1,983 | 1,443 |  |  | 82,078 | 0.55, 3.67, 19.50 | 2.19, 6.43, 27.18 |
| New 3 | 1,976 | 2,512 | 2,586 | 53.5 | 143,887 | 0.86, 2.73, 4.95 | 4.40, 10.42, 14.71 |
| PostgreSQL | 1,976 | 1,348 | 1,374 | 26.4 | 83,939 | 0.52, 2.40, 18.27 | 2.04, 5.74, 25.55 |

At saturation:

| Run | Turns/s | Server CPU | Machine CPU | Context switches a turn | Device bytes a turn | Recall p50, p99, p99.9 | Commit p50, p99, p99.9 |
|---|---|---|---|---|---|---|---|
| Old 1 | 14,992 | 477 |  |  | 57,096 | 18.75, 59.87, 79.68 | 46.53, 84.48, 101.89 |
| New 1 | 12,986 | 495 | 492 | 3.4 | 68,021 | 14.70, 90.69, 115.78 | 51.01, 150.66, 203.39 |
| PostgreSQL | 3,990 | 1,395 | 1,416 | 17.5 | 74,806 | 0.41, 1.68, 7.23 | 2.86, 10.81, 124.03 |
| Valkey | 16,490 | 417 | 411 | 1.5 | 53,776 | 12.41, 39.68, 57.18 | 43.36, 120.64, 174.46 |
| Old 2 | 15,095 | 457 |  |  | 56,940 | 18.08, 51.87, 85.89 | 47.71, 82.50, 115.39 |
| New 2 | 12,284 | 526 | 518 | 3.4 | 68,212 | 14.94, 96.25, 136.06 | 50.37, 179.84, 268.29 |
| PostgreSQL | 5,004 | 1,001 | 1,004 | 17.5 | 86,890 | 0.38, 1.25, 2.06 | 2.35, 9.79, 32.00 |
| Valkey | 18,143 | 268 | 255 | 1.6 | 53,268 | 11.10, 43.68, 62.37 | 34.69, 132.61, 274.18 |
| Old 3 | 13,135 | 453 |  |  | 56,751 | 16.12, 67.26, 110.78 | 53.18, 135.29, 181.38 |
| New 3 | 12,460 | 521 | 520 | 3.3 | 66,561 | 14.77, 84.61, 110.27 | 53.44, 193.02, 293.38 |
| PostgreSQL | 4,951 | 992 | 974 | 17.4 | 85,219 | 0.38, 1.25, 2.04 | 2.41, 9.49, 33.63 |
| Valkey | 12,823 | 249 | 239 | 1.6 | 53,392 | 14.54, 49.63, 68.29 | 43.13, 140.16, 158.97 |

## First series: commit 9cd72c0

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

## Method and limits of the first series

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

## Every run of the first series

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
