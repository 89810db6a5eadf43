# Demotion waves with the earlier data path

These runs of `tiermem-bench wave` precede the current data path. Three default
runs passed both gates with a ratio of 1.06 (0.89 to 1.97) and a month-old p99 of 10.8 ms (8.0 to 20). One run with `--scheduler off`
had a ratio of 1.64, which misses its target of at least 3. `crates/tiermem-bench/plot_wave.py` draws two JSON reports, here of
the median run and that one:

![Recall p99 and stored bytes through a wave, with the scheduler on and off](wave.svg)

**A disk capped at 150 MiB/s**, with the default configuration, on four 8-vCPU VMs, with `--wave-size 2GB --wave-percent 70
--groups 3000 --rate 300 --server-cpus 7 --warmup 30 --quiet 20`. The gate is 47 MB/s. No run waited for the cost gate.

| Scheduler | Recall p99, quiet and wave | Ratio | Commit p99 in the wave | MB/s |
|---|---|---|---|---|
| feedback | 6.3 ms, 8.0 ms; 7.3 ms, 11.7 ms | 1.28; 1.62 | 44 ms; 79 ms | 62; 73 |
| fixed | 7.7 ms, 82 ms; 4.9 ms, 82 ms | 10.6; 16.6 | 455 ms; 398 ms | 99; 101 |

**A fast disk**, with the same configuration, in alternating runs on one 8-vCPU VM, with `--wave-size 3GB --wave-percent 45
--groups 6000 --rate 700 --server-cpus 7 --warmup 10 --quiet 20`. The generator and the servers nearly fill that VM. The
figures are the median and range of three runs. Feedback stays near its floor, so the two are equal.

| Scheduler | Recall p99 in the wave | Ratio | MB/s |
|---|---|---|---|
| feedback | 17 ms (14 to 20) | 1.59 (1.54 to 1.96) | 158 (155 to 172) |
| fixed | 19 ms (17 to 21) | 1.66 (1.47 to 1.71) | 154 (150 to 158) |

**A node killed at the peak**, in three runs on one 8-vCPU VM, with `--kill-node --wave-size 2.5GB --groups 4000 --rate 500
--server-cpus 7 --warmup 10 --quiet 20`. No client saw an error. The rebuild takes longer with more warm data than these 3 GB.

| Figure | Median (range) | Target |
|---|---|---|
| Requests resumed | 437 ms (436 to 479) | 1 s |
| Month-old p99 before the wave | 12 ms (7 to 13) | |
| Month-old reads over 50 ms, of about 1,250 in 80 s | 41 (38 to 53) | |
| The last of them | After 16 s (15 to 17) | 60 s |
| Month-old p99 from 60 s after the kill | 12 ms (7 to 12) | 50 ms |

On seven 8-vCPU VMs with a tunneled network and TLS, with `--wave-percent 35 --rate 1000`, month-old p99 was 40 to 74 ms even
before the wave. These single runs therefore show no recovery, and only compare one warm copy with two. Their waves ran at
about 200 MB/s in all, which misses the gate for five disks.

| Warm copies | Requests resumed | Month-old reads over 50 ms in the next 80 s | Cost ratio |
|---|---|---|---|
| One | 544 ms | 77 of 1,085 | 1.08 |
| Two, in an experimental build | 504 ms | 17 of 1,076 | 1.50 |
