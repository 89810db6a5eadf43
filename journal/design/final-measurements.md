# Final measurements of `wave` and `turn`

[The manual](../../docs/reference/benchmarks.md) has the commands and the medians. [Runs of 7e60a55b](cost-of-the-fixes.md#7e60a55b-against-95fe88a6) have replaced `wave` and tiermem's own figures at saturation. The rest of the sections on 901a6887 and 89b6aecd is current, and the others are history. Each benchmark had its own 32-vCPU AMD EPYC VM, on which
the previous release, f5579644, alternated with the new commit and ran first. Both were built without LTO. No run was discarded, and none had an error or a wrong answer.

## `wave`: 901a6887

Run N of both builds had the seed 215900N. **Run 1 of f5579644 failed the gates** with 56 MB/s, so its ratios do not count. The other five runs passed them.

| Figure | 901a6887, run 1 | 901a6887, run 2 | 901a6887, run 3 | f5579644, run 1 | f5579644, run 2 | f5579644, run 3 |
|---|---|---|---|---|---|---|
| Recall p99 before the wave, ms | 5.5 | 6.3 | 5.9 | 7.7 | 6.6 | 7.3 |
| Recall p99 after the wave, ms | 5.7 | 4.6 | 5.8 | 8.0 | 7.4 | 7.1 |
| Recall p99 in the wave, ms | 18.0 | 7.2 | 13.2 | 9.9 | 8.4 | 16.8 |
| Ratio of recall p99 in the wave | 3.25 | 1.56 | 2.29 | 1.28 | 1.27 | 2.36 |
| Recall p99 in the worst 10 s, ms | 111 | 29 | 67 | 88 | 34 | 58 |
| Ratio of recall p99 in the worst 10 s | 20.0 | 6.3 | 11.6 | 11.4 | 5.2 | 8.1 |
| Month-old read p99 in the wave, ms | 82.9 | 8.3 | 56.8 | 19.3 | 10.8 | 22.0 |
| Commit p99 in the faster quiet period, ms | 8.5 | 6.8 | 9.1 | 18.2 | 15.6 | 15.9 |
| Commit p99 in the wave, ms | 104.5 | 29.6 | 116.0 | 74.4 | 127.7 | 182.1 |
| Ratio of commit p99 in the wave | 12.3 | 4.4 | 12.8 | 4.1 | 8.2 | 11.5 |
| Demotion rate, MB/s | 176 | 159 | 152 | 56 | 164 | 152 |
| Demotion rate, objects/s | 1,048 | 963 | 907 | 333 | 992 | 907 |
| Seconds from the last upload until the cost is within 15% of the ideal | 24 | 20 | 25 | 26 | 25 | 25 |
| Cost of three NVMe copies of the year of history, divided by its actual cost | 5.7 | 6.2 | 5.7 | 6.3 | 5.8 | 5.9 |
| Archive requests for each pack, without latency probes | 1.64 | 1.69 | 1.76 |  |  |  |
| `disk_read` p99 in the wave, ms | 6.2 | 4.8 | 6.2 |  |  |  |
| `disk_read` maximum in the wave, ms | 147 | 135 | 120 |  |  |  |

**The tails are much worse than those of aa3dd5b4 below, and month-old p99 exceeds 50 ms in two runs.** In those two, it is also worse than in every run of f5579644, as is the worst window.
The quiet p99s and the commit p50 in the wave, 3.2 to 3.3 ms against 6.3 to 10.2 ms, are better than those of f5579644 in every run.

The disk of this VM stalled for longer than that of the runs below: its slowest direct read took 120 to 147 ms, against 39 to 66 ms. The worst windows of f5579644 were also higher here.
That may explain the difference, but these runs cannot exclude a regression since aa3dd5b4, which did not run on this VM. The host withheld at most 1.1 s of CPU time in a run.

| Run of 901a6887 | Ratio of recall p99 in each 10 s |
|---|---|
| 1 | 0.9, 20.0, 16.3, 0.7, 1.2, 1.2, 1.6, 1.2 |
| 2 | 1.0, 2.2, 1.2, 1.3, 6.3, 1.3, 1.0, 1.0 |
| 3 | 0.8, 0.9, 0.8, 1.1, 11.6, 1.1, 1.0, 1.0, 1.0 |

## `turn`: 901a6887

Run N of both builds had the seed 223500N. At saturation, 901a6887 served 1.15 (1.01 to 1.18) times the turns of f5579644, so [the regression](saturation.md) of c8bf7d13 is gone. Its commit p99 there was higher in two pairs.

**The host disturbed three of the six runs.** It withheld 27 s of CPU time in run 1 of 901a6887, 62 s in its run 2, and 82 s in run 3 of f5579644; in the others, under 1 s.
The figures at fixed rates are therefore noisy, and their medians are worse than those of c8bf7d13 below. The undisturbed run 3 at 2,000 turns/s is slightly better than those. No run was repeated.

| Load | Commit | Run | System | Turns/s | Server CPU time of a turn, us | Recall p50, ms | Recall p99, ms | Commit p50, ms | Commit p99, ms | Disk writes of a turn, KiB |
|---|---|---|---|---|---|---|---|---|---|---|
| Saturation | 901a6887 | 1 | tiermem | 14019 | 504 | 14.439 | 53.119 | 51.711 | 147.839 | 67.1 |
| Saturation | 901a6887 | 2 | tiermem | 14708 | 499 | 15.175 | 64.831 | 49.023 | 91.327 | 67.7 |
| Saturation | 901a6887 | 3 | tiermem | 14759 | 442 | 15.543 | 90.111 | 45.183 | 114.559 | 70.7 |
| Saturation | f5579644 | 1 | tiermem | 13873 | 506 | 18.623 | 102.079 | 46.143 | 87.871 | 70.4 |
| Saturation | f5579644 | 2 | tiermem | 12462 | 523 | 17.023 | 140.159 | 44.575 | 96.575 | 73.6 |
| Saturation | f5579644 | 3 | tiermem | 12810 | 508 | 20.447 | 85.887 | 50.623 | 95.039 | 71.9 |
| Saturation | 901a6887 | 1 | PostgreSQL | 2643 | 1468 | 0.572 | 2.469 | 4.195 | 33.663 | 109.1 |
| Saturation | 901a6887 | 2 | PostgreSQL | 4163 | 1121 | 0.403 | 1.293 | 2.557 | 28.847 | 118.9 |
| Saturation | 901a6887 | 3 | PostgreSQL | 4255 | 1077 | 0.386 | 1.289 | 2.463 | 29.055 | 118.5 |
| Saturation | f5579644 | 1 | PostgreSQL | 2459 | 1866 | 0.440 | 2.443 | 3.275 | 125.631 | 110.4 |
| Saturation | f5579644 | 2 | PostgreSQL | 4082 | 1134 | 0.404 | 1.328 | 2.593 | 29.487 | 120.0 |
| Saturation | f5579644 | 3 | PostgreSQL | 4226 | 1094 | 0.388 | 1.305 | 2.481 | 29.407 | 117.3 |
| Saturation | 901a6887 | 1 | Valkey | 14921 | 272 | 14.143 | 47.583 | 43.903 | 140.159 | 52.2 |
| Saturation | 901a6887 | 2 | Valkey | 13008 | 334 | 18.015 | 39.231 | 57.663 | 116.799 | 53.5 |
| Saturation | 901a6887 | 3 | Valkey | 15726 | 217 | 11.495 | 48.255 | 33.375 | 140.159 | 52.2 |
| Saturation | f5579644 | 1 | Valkey | 15112 | 457 | 12.655 | 51.487 | 45.951 | 152.063 | 52.3 |
| Saturation | f5579644 | 2 | Valkey | 15475 | 249 | 11.815 | 44.799 | 34.687 | 132.735 | 52.2 |
| Saturation | f5579644 | 3 | Valkey | 14180 | 266 | 12.519 | 66.559 | 38.207 | 191.743 | 52.2 |
| 2,000 | 901a6887 | 1 | tiermem | 1981 | 1738 | 1.232 | 4.343 | 2.659 | 8.799 | 127.7 |
| 2,000 | 901a6887 | 2 | tiermem | 1978 | 2115 | 2.337 | 10.039 | 5.715 | 22.431 | 123.5 |
| 2,000 | 901a6887 | 3 | tiermem | 2003 | 1414 | 0.816 | 2.655 | 1.559 | 4.655 | 128.1 |
| 2,000 | f5579644 | 1 | tiermem | 1981 | 2638 | 1.082 | 2.943 | 4.347 | 9.159 | 144.3 |
| 2,000 | f5579644 | 2 | tiermem | 1981 | 2525 | 0.988 | 2.547 | 4.255 | 8.463 | 145.0 |
| 2,000 | f5579644 | 3 | tiermem | 2007 | 2372 | 3.067 | 11.047 | 15.535 | 34.015 | 118.1 |
| 2,000 | 901a6887 | 1 | PostgreSQL | 1981 | 1449 | 0.527 | 20.911 | 1.864 | 27.967 | 129.3 |
| 2,000 | 901a6887 | 2 | PostgreSQL | 2054 | 1713 | 118.207 | 200.447 | 122.239 | 206.719 | 122.1 |
| 2,000 | 901a6887 | 3 | PostgreSQL | 2003 | 1334 | 0.489 | 18.527 | 1.800 | 25.999 | 127.5 |
| 2,000 | f5579644 | 1 | PostgreSQL | 1982 | 1363 | 0.539 | 20.975 | 2.085 | 27.839 | 128.5 |
| 2,000 | f5579644 | 2 | PostgreSQL | 1978 | 1344 | 0.532 | 20.255 | 2.107 | 28.015 | 128.7 |
| 2,000 | f5579644 | 3 | PostgreSQL | 1586 | 1856 | 723.967 | 1182.719 | 830.975 | 1316.863 | 132.2 |
| 300 | 901a6887 | 1 | tiermem | 295 | 2551 | 0.873 | 2.565 | 1.400 | 3.787 | 146.4 |
| 300 | 901a6887 | 2 | tiermem | 300 | 3461 | 1.353 | 4.315 | 2.137 | 5.835 | 137.7 |
| 300 | 901a6887 | 3 | tiermem | 290 | 2791 | 1.015 | 2.941 | 1.559 | 4.323 | 141.9 |
| 300 | f5579644 | 1 | tiermem | 295 | 3201 | 0.971 | 2.515 | 1.754 | 3.943 | 186.5 |
| 300 | f5579644 | 2 | tiermem | 300 | 3417 | 1.066 | 2.527 | 1.943 | 4.155 | 188.5 |
| 300 | f5579644 | 3 | tiermem | 290 | 5000 | 1.658 | 5.455 | 3.987 | 10.527 | 174.8 |
| 300 | 901a6887 | 1 | PostgreSQL | 295 | 1782 | 0.485 | 1.201 | 1.710 | 7.315 | 146.0 |
| 300 | 901a6887 | 2 | PostgreSQL | 300 | 1850 | 0.514 | 1.346 | 1.784 | 4.295 | 161.9 |
| 300 | 901a6887 | 3 | PostgreSQL | 290 | 1772 | 0.506 | 1.181 | 1.703 | 4.647 | 150.0 |
| 300 | f5579644 | 1 | PostgreSQL | 295 | 1810 | 0.505 | 1.183 | 1.758 | 8.107 | 145.9 |
| 300 | f5579644 | 2 | PostgreSQL | 300 | 1772 | 0.499 | 1.266 | 1.698 | 4.115 | 145.0 |
| 300 | f5579644 | 3 | PostgreSQL | 290 | 1870 | 0.504 | 1.301 | 1.802 | 8.911 | 151.4 |

## `turn` against the baseline: 89b6aecd

89b6aecd differs from 901a6887 only in the election timeouts of nodes that lack CPU time. It alternated with [the baseline](baseline.md), and run N of both had the seed 225500N.
With 128 clients, the options were `--groups 20000 --warmup 3 --duration 15`, and it served 1.77 (1.14 to 2.09) times the turns of the baseline. With 1,024, they were
`--groups 3000 --warmup 2 --duration 8`, and the ratio was 1.80 (1.68 to 1.90). It writes more bytes to the device for each turn under both loads. The baseline has no `wave`.

| Load | Commit | Run | System | Turns/s | Server CPU time of a turn, us | Recall p50, ms | Recall p99, ms | Commit p50, ms | Commit p99, ms | Disk writes of a turn, KiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 128 clients | 89b6aecd | 1 | tiermem | 7326 | 971 | 4.033 | 16.239 | 11.631 | 29.615 | 94.4 |
| 128 clients | 89b6aecd | 2 | tiermem | 6639 | 996 | 3.873 | 13.791 | 13.143 | 38.431 | 94.7 |
| 128 clients | 89b6aecd | 3 | tiermem | 4932 | 1077 | 3.615 | 12.759 | 20.911 | 49.535 | 94.0 |
| 128 clients | 960ba952 | 1 | tiermem | 3510 | 1868 | 9.431 | 37.055 | 23.711 | 61.535 | 80.5 |
| 128 clients | 960ba952 | 2 | tiermem | 3760 | 1617 | 7.695 | 25.599 | 24.063 | 65.119 | 74.1 |
| 128 clients | 960ba952 | 3 | tiermem | 4342 | 1613 | 8.615 | 28.015 | 18.367 | 40.991 | 84.2 |
| 1,024 clients | 89b6aecd | 1 | tiermem | 14633 | 501 | 13.287 | 104.575 | 39.423 | 75.519 | 69.9 |
| 1,024 clients | 89b6aecd | 2 | tiermem | 15579 | 481 | 13.511 | 92.159 | 40.415 | 83.903 | 67.8 |
| 1,024 clients | 89b6aecd | 3 | tiermem | 14725 | 482 | 13.007 | 88.383 | 43.391 | 144.511 | 68.3 |
| 1,024 clients | 960ba952 | 1 | tiermem | 7685 | 956 | 44.863 | 151.935 | 74.687 | 173.311 | 62.6 |
| 1,024 clients | 960ba952 | 2 | tiermem | 8664 | 877 | 41.407 | 112.319 | 68.031 | 162.559 | 61.8 |
| 1,024 clients | 960ba952 | 3 | tiermem | 8757 | 883 | 39.583 | 129.343 | 66.175 | 165.503 | 62.1 |

## `wave`: aa3dd5b4

This commit precedes the split of the migration engine (0c432b40) and the last fixes. All six runs passed the gates.

| Figure | aa3dd5b4, run 1 | aa3dd5b4, run 2 | aa3dd5b4, run 3 | f5579644, run 1 | f5579644, run 2 | f5579644, run 3 |
|---|---|---|---|---|---|---|
| Recall p99 before the wave, ms | 5.6 | 5.8 | 6.8 | 7.9 | 15.1 | 9.6 |
| Recall p99 after the wave, ms | 6.3 | 7.1 | 7.7 | 6.1 | 10.0 | 7.5 |
| Recall p99 in the wave, ms | 6.5 | 8.5 | 7.1 | 19.2 | 11.4 | 7.9 |
| Ratio | 1.16 | 1.46 | 1.04 | 3.12 | 1.14 | 1.06 |
| Recall p99 in the worst window, ms, derived from its ratio | 11 | 14 | 21 | 32 | 25 | 19 |
| Ratio of the worst window | 1.89 | 2.46 | 3.12 | 5.31 | 2.49 | 2.47 |
| Month-old p99 in the wave, ms | 8.0 | 10.6 | 8.9 | 22.7 | 13.6 | 9.6 |
| The lower quiet commit p99, ms | 9.0 | 8.9 | 10.8 | 13.8 | 21.2 | 16.5 |
| Commit p99 in the wave, ms | 23.2 | 51.4 | 21.5 | 177.0 | 116.9 | 71.2 |
| Commit ratio | 2.59 | 5.80 | 2.00 | 12.86 | 5.53 | 4.31 |
| `disk_read` p99 in the wave, ms | 4.7 | 6.9 | 4.9 | | | |
| `disk_read` maximum in the wave, ms | 39 | 47 | 66 | | | |
| MB/s | 156 | 147 | 156 | 145 | 164 | 167 |
| Objects/s | 950 | 918 | 921 | 876 | 981 | 1,012 |
| Seconds from the last upload to a cost ratio of 1.15 | 25 | 23 | 25 | 22 | 28 | 20 |
| Cost of three NVMe copies over that of the year of history | 6.5 | 6.4 | 6.1 | 6.0 | 5.7 | 6.3 |
| Archive requests for each pack, without latency probes; no byte was read back | 1.75 | 1.74 | 1.84 | | | |

In run 2 of f5579644, the host withheld 11 s of CPU time; in the others, under 1 s. The `disk_read` p99 of the quiet periods was 1.0 to 1.5 ms.
[An earlier entry](wave-write-cache.md) explains the stalls of this disk.

## `turn`: c8bf7d13

**Saturation has regressed.** Every run of c8bf7d13 had fewer turns/s, more CPU time for each turn and a higher commit p99 than every run of f5579644.
The replaced figures had a ratio of 1.03 to the same release, whose own rate has hardly changed. So the cause is probably a commit since then. It was not bisected.

| Load | Commit | Run | System | Turns/s | Server CPU a turn, us | Recall p50, ms | Recall p99, ms | Commit p50, ms | Commit p99, ms | Device writes a turn, KiB |
|---|---|---|---|---|---|---|---|---|---|---|
| Saturation | c8bf7d13 | 1 | tiermem | 13237 | 558 | 22.431 | 98.623 | 44.703 | 142.591 | 72.3 |
| Saturation | c8bf7d13 | 2 | tiermem | 12084 | 603 | 22.319 | 163.199 | 43.871 | 102.015 | 73.9 |
| Saturation | c8bf7d13 | 3 | tiermem | 11852 | 591 | 14.439 | 201.343 | 35.583 | 166.783 | 74.8 |
| Saturation | f5579644 | 1 | tiermem | 14662 | 500 | 15.511 | 99.647 | 40.031 | 78.719 | 69.3 |
| Saturation | f5579644 | 2 | tiermem | 14460 | 505 | 15.567 | 95.359 | 43.327 | 76.671 | 68.8 |
| Saturation | f5579644 | 3 | tiermem | 13596 | 518 | 19.055 | 64.511 | 52.671 | 87.743 | 67.4 |
| Saturation | c8bf7d13 | 1 | PostgreSQL | 4207 | 1131 | 0.406 | 1.330 | 2.529 | 26.975 | 119.7 |
| Saturation | c8bf7d13 | 2 | PostgreSQL | 4159 | 1144 | 0.421 | 1.433 | 2.571 | 26.207 | 117.6 |
| Saturation | c8bf7d13 | 3 | PostgreSQL | 4424 | 1055 | 0.377 | 1.242 | 2.379 | 28.223 | 120.0 |
| Saturation | f5579644 | 1 | PostgreSQL | 2729 | 1701 | 0.406 | 2.347 | 2.931 | 109.311 | 115.8 |
| Saturation | f5579644 | 2 | PostgreSQL | 4491 | 1063 | 0.379 | 1.247 | 2.393 | 26.223 | 119.0 |
| Saturation | f5579644 | 3 | PostgreSQL | 4306 | 1113 | 0.393 | 1.325 | 2.493 | 25.711 | 119.9 |
| Saturation | c8bf7d13 | 1 | Valkey | 15374 | 280 | 11.903 | 46.879 | 34.943 | 139.903 | 52.4 |
| Saturation | c8bf7d13 | 2 | Valkey | 21304 | 284 | 10.375 | 31.023 | 33.535 | 93.631 | 52.5 |
| Saturation | c8bf7d13 | 3 | Valkey | 15163 | 249 | 12.543 | 47.103 | 37.887 | 133.759 | 52.0 |
| Saturation | f5579644 | 1 | Valkey | 14081 | 417 | 13.143 | 46.015 | 46.911 | 136.959 | 52.0 |
| Saturation | f5579644 | 2 | Valkey | 15087 | 242 | 11.879 | 45.567 | 34.367 | 130.047 | 52.2 |
| Saturation | f5579644 | 3 | Valkey | 15410 | 248 | 12.271 | 48.383 | 36.383 | 141.951 | 52.4 |
| 300 | c8bf7d13 | 1 | tiermem | 298 | 2622 | 0.946 | 2.781 | 1.508 | 4.191 | 140.2 |
| 300 | c8bf7d13 | 2 | tiermem | 298 | 2462 | 0.888 | 2.851 | 1.373 | 3.639 | 148.8 |
| 300 | c8bf7d13 | 3 | tiermem | 291 | 2860 | 1.015 | 2.867 | 1.570 | 4.127 | 143.0 |
| 300 | f5579644 | 1 | tiermem | 300 | 3418 | 1.021 | 2.399 | 1.953 | 4.139 | 179.6 |
| 300 | f5579644 | 2 | tiermem | 299 | 3021 | 0.872 | 2.024 | 1.644 | 3.369 | 177.1 |
| 300 | f5579644 | 3 | tiermem | 289 | 3201 | 0.963 | 2.393 | 1.725 | 4.043 | 168.4 |
| 300 | c8bf7d13 | 1 | PostgreSQL | 298 | 1727 | 0.477 | 1.232 | 1.634 | 8.191 | 142.7 |
| 300 | c8bf7d13 | 2 | PostgreSQL | 298 | 1690 | 0.461 | 1.114 | 1.600 | 9.359 | 147.1 |
| 300 | c8bf7d13 | 3 | PostgreSQL | 291 | 1945 | 0.544 | 1.430 | 1.866 | 24.607 | 146.6 |
| 300 | f5579644 | 1 | PostgreSQL | 300 | 1859 | 0.524 | 1.230 | 1.805 | 5.243 | 142.8 |
| 300 | f5579644 | 2 | PostgreSQL | 299 | 1856 | 0.504 | 1.235 | 1.790 | 5.759 | 143.2 |
| 300 | f5579644 | 3 | PostgreSQL | 289 | 1788 | 0.504 | 1.283 | 1.670 | 8.519 | 145.5 |
| 2,000 | c8bf7d13 | 1 | tiermem | 2002 | 1488 | 0.893 | 2.751 | 1.750 | 4.971 | 127.8 |
| 2,000 | c8bf7d13 | 2 | tiermem | 2022 | 1492 | 0.911 | 2.871 | 1.788 | 5.247 | 128.6 |
| 2,000 | c8bf7d13 | 3 | tiermem | 1982 | 1518 | 0.909 | 2.823 | 1.803 | 5.551 | 128.3 |
| 2,000 | f5579644 | 1 | tiermem | 2028 | 2678 | 1.170 | 3.139 | 4.815 | 9.895 | 139.8 |
| 2,000 | f5579644 | 2 | tiermem | 2007 | 2643 | 1.145 | 3.129 | 4.527 | 10.103 | 143.0 |
| 2,000 | f5579644 | 3 | tiermem | 1997 | 2636 | 1.148 | 3.473 | 4.963 | 112.127 | 174.8 |
| 2,000 | c8bf7d13 | 1 | PostgreSQL | 2003 | 1393 | 0.547 | 18.687 | 2.163 | 25.999 | 127.1 |
| 2,000 | c8bf7d13 | 2 | PostgreSQL | 2022 | 1383 | 0.559 | 20.607 | 2.139 | 27.151 | 132.4 |
| 2,000 | c8bf7d13 | 3 | PostgreSQL | 1981 | 1505 | 0.625 | 28.623 | 2.439 | 36.063 | 127.1 |
| 2,000 | f5579644 | 1 | PostgreSQL | 2027 | 1372 | 0.550 | 20.703 | 2.163 | 27.231 | 122.3 |
| 2,000 | f5579644 | 2 | PostgreSQL | 2006 | 1445 | 0.569 | 22.191 | 2.215 | 27.967 | 126.5 |
| 2,000 | f5579644 | 3 | PostgreSQL | 1996 | 1431 | 0.580 | 20.095 | 2.277 | 27.951 | 126.7 |

## The replaced figures

They are from earlier builds on other VMs, as the manual of c8bf7d13 had them. `turn` at saturation:

| Figure | tiermem | Previous release | PostgreSQL | Valkey | Target |
|---|---|---|---|---|---|
| Turns/s | 15,102 (13,609 to 16,722) | 14,621 (14,604 to 15,837) | 3,941 (3,175 to 4,513) | 17,600 (16,768 to 18,804) | 24,000; missed |
| tiermem's rate over the other's | | 1.03 (0.93 to 1.06) | 3.71 (3.45 to 4.76) | 0.89 (0.77 to 0.90) | 2, 5 and 2; missed |
| Server CPU a turn, us | 488 (449 to 537) | 490 (468 to 499) | 1,209 (1,038 to 1,324) | 375 (338 to 407) | 320; missed |
| Recall p50, ms | 17.1 (15.1 to 19.9) | 17.8 (17.2 to 18.9) | 0.4 (0.4 to 0.4) | 11.7 (11.1 to 12.1) | |
| Recall p99, ms | 115.1 (68.2 to 143.0) | 81.9 (62.7 to 91.1) | 1.4 (1.2 to 1.8) | 40.2 (37.5 to 41.7) | |
| Commit p50, ms | 34.9 (29.3 to 34.9) | 42.7 (42.0 to 43.6) | 2.5 (2.4 to 2.7) | 39.3 (36.6 to 42.3) | |
| Commit p99, ms | 75.5 (67.3 to 80.0) | 76.7 (73.4 to 82.5) | 29.6 (25.7 to 104.9) | 116.2 (115.3 to 117.1) | |
| Device writes a turn, KiB | 73 (71 to 76) | 70 (69 to 70) | 121 (119 to 121) | 52 (52 to 52) | |

`turn` at a fixed rate:

| Turns/s | Figure | tiermem | Previous release | PostgreSQL | Over PostgreSQL's | Target |
|---|---|---|---|---|---|---|
| 300 | Server CPU a turn, us | 2,674 (2,398 to 2,808) | 3,712 (3,273 to 3,839) | 1,935 (1,564 to 2,033) | 1.45 (1.32 to 1.53) | 1; missed |
| 300 | Recall p50, ms | 1.01 (0.85 to 1.07) | 1.08 (1.01 to 1.15) | 0.54 (0.41 to 0.59) | 1.98 (1.71 to 2.07) | 1; missed |
| 300 | Recall p99, ms | 2.81 (2.67 to 3.33) | 2.57 (2.43 to 2.62) | 1.30 (1.13 to 1.40) | 2.36 (2.01 to 2.56) | 1; missed |
| 300 | Commit p50, ms | 1.60 (1.33 to 1.75) | 2.06 (1.82 to 2.30) | 1.96 (1.44 to 2.00) | 0.89 (0.80 to 0.92) | 1 |
| 300 | Commit p99, ms | 4.37 (3.76 to 4.66) | 4.50 (4.11 to 4.62) | 10.15 (5.12 to 15.02) | 0.37 (0.31 to 0.85) | 1 |
| 300 | Device writes a turn, KiB | 140 (140 to 143) | 179 (174 to 182) | 147 (143 to 164) | | |
| 2,000 | Server CPU a turn, us | 1,479 (1,386 to 1,522) | 2,561 (2,518 to 2,577) | 1,399 (1,360 to 1,444) | 1.02 (1.02 to 1.09) | 0.6; missed |
| 2,000 | Recall p50, ms | 0.95 (0.85 to 1.00) | 1.01 (0.98 to 1.02) | 0.57 (0.55 to 0.59) | 1.61 (1.55 to 1.75) | 1; missed |
| 2,000 | Recall p99, ms | 3.50 (3.14 to 3.86) | 2.73 (2.72 to 2.79) | 23.36 (22.46 to 25.92) | 0.15 (0.13 to 0.16) | 1 |
| 2,000 | Commit p50, ms | 1.87 (1.64 to 2.03) | 3.83 (3.80 to 3.83) | 2.23 (2.22 to 2.37) | 0.79 (0.74 to 0.91) | 1 |
| 2,000 | Commit p99, ms | 6.10 (5.37 to 6.40) | 7.63 (7.55 to 7.84) | 31.54 (29.74 to 31.77) | 0.20 (0.17 to 0.21) | 1 |
| 2,000 | Device writes a turn, KiB | 128 (127 to 131) | 148 (145 to 148) | 126 (126 to 132) | | 70; missed |

`wave`, before the fix of the scheduler's slow recovery from stalls. Run 3 had a 300th of the request limits of S3. Misses are bold.

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Recall p99 before the wave; after it, ms | 9.6; 7.6 | 7.9; 7.7 | 7.9; 7.6 | |
| Recall p99 in the wave, ms | 11.5 | 9.5 | 7.6 | |
| Ratio | **1.51** | **1.23** | 1.01 | 1.2 |
| Worst window | **7.8** | **6.2** | 1.19 | 1.5 |
| Month-old p99 in the wave, ms | **16.9** | **11.0** | 9.5 | 10 |
| Commit p99 in the wave; after it, ms | 74; 12 | 79; 11 | 35; 11 | |
| Commit ratio | **6.2** | **7.2** | **3.3** | 1.5 |
| `disk_read` in the wave: p99; maximum, ms | 9.5; 119 | 6.6; 162 | 5.5; 39 | |
| MB/s | **120** | **107** | 164 | 139 |
| Objects/s | **726** | **646** | 988 | 833 |
| Seconds from the last upload to a cost ratio of 1.15 | 34 | 29 | 25 | 60 |
| Cost of three NVMe copies over that of the year of history | 6.1 | 5.8 | 5.9 | 5 |
| Archive requests for each pack; no byte was read back | **1.57** | **1.66** | 1.41 | 1.5 |
