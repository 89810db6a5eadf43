# Where the time goes

The main job is the demotion wave under live turns. [`time_breakdown.py`](time_breakdown.py) runs it, and samples the metrics and threads of each node twice a second, and the stacks on
the CPUs of the servers at 49 Hz:

```sh
journal/design/time_breakdown.py target/release/tiermem-bench --wave-percent 50 --rate 2500
```

**This is not the full size** of 300 machines and 500 TB, because no cluster was available. It ran on the largest machine that was: one idle VM with 32 vCPUs (AMD EPYC) and one virtual disk.
Five nodes and the archive service share 8 vCPUs and that disk, and talk over loopback. The wave is 8.34 GB, beside 2,500 turns a second. The code is that of 5bcd8680, built without LTO.
Each cell has three runs in order. None had an error or a wrong answer, and all passed the gates.

| | Quiet period, with its warm-up | Upload | Reclamation |
|---|---|---|---|
| Duration, s | 50 (fixed) | 53; 56; 59 | 25; 18; 23 |
| Limit, s (see below) | | 16 | Not counted |
| Half of the nodes done (3 of 5), s from the start of the wave | | 44; 49; 53 | 78; 71; 82 |
| 4 of 5 done | | 45; 50; 53 | 79; 75; 83 |
| 90% done, which with five nodes is the last | | 52; 52; 55 | 83; 76; 84 |
| Long tail, from the fourth node to the last, s | | 7.7; 2.7; 2.1 | 3.8; 1.6; 1.1 |
| Recall p50, ms | 2.3; 2.5; 2.2 | 2.4; 2.3; 2.5 | |
| Recall p99, ms | 11.7; 11.0; 11.4 | 21.4; 60.4; 15.2 | |
| Commit p50, ms | 4.9; 5.4; 4.8 | 6.2; 5.3; 6.1 | |
| Commit p99, ms | 17.8; 19.1; 36.9 | 106; 271; 84 | |
| Month-old read p50, ms | 2.9; 3.2; 2.7 | 3.6; 3.1; 3.3 | |
| Month-old read p99, ms | 16.1; 13.4; 11.2 | 26.3; 42.3; 22.9 | |
| CPUs computing in user space, % | 59; 59; 57 | 59; 62; 61 | 64; 61; 59 |
| CPUs sending and receiving in the kernel, % | 8; 8; 9 | 9; 9; 9 | 8; 8; 8 |
| CPUs in disk code of the kernel, % | 5; 4; 4 | 5; 5; 5 | 5; 5; 5 |
| CPUs in other kernel code, % | 7; 7; 8 | 8; 8; 8 | 7; 8; 8 |
| CPUs idle, % | 21; 21; 22 | 19; 17; 18 | 16; 18; 20 |
| Threads of the nodes that run, mean | 6.1; 6.2; 6.0 | 6.3; 6.4; 6.4 | 6.8; 6.6; 6.4 |
| Threads that wait for a CPU, mean | 2.9; 2.9; 2.6 | 4.0; 3.9; 4.0 | 4.5; 3.7; 3.6 |
| Threads blocked in the kernel, as on the disk, mean | 0.3; 1.0; 0.8 | 1.7; 1.4; 1.2 | 1.0; 0.7; 0.4 |
| Calls that wait for admission, mean | 0.00 | 0.00 | 0.00 |
| Time in which a node has migrations due, % | 66; 57; 59 | 99; 98; 98 | 81; 75; 84 |
| Time in which the disk has a request, % | 78; 84; 81 | 89; 88; 89 | 88; 88; 84 |
| Disk reads, MB/s | 93; 94; 91 | 231; 226; 216 | |
| Disk writes, MB/s | 253; 253; 246 | 377; 367; 362 | |

The import before the quiet period took 95, 87 and 88 s, and was not broken down. A node is done when it has uploaded or freed 98% of its bytes. The reclamation of a node can end
after the phase, which ends when the cost is within 15% of the ideal. The shares cover each whole phase, which with five nodes is also the time up to the 90%.

## The limit

The upload must read 8.34 GB from the segments, and write them to the archive on the same disk. After each run, `dd` with direct I/O wrote 1,160, 1,105 and 1,370 MB/s, and read 2,015, 1,536 and 1,919.
At the medians, that takes 7.2 s + 4.3 s. The turns use 26% of that bandwidth, which leaves **16 s. The upload takes 3.6 times that.** This limit is optimistic: the probe of 4 GiB is
sequential, and too short for the [stalls of the disk's write cache](wave-write-cache.md).

## Reading it

- **The turns keep the machine busy, not the wave.** They take 6.1 of the 8 CPUs, three quarters of that in user space, and the wave adds 0.2 to 0.4. About four threads wait for a CPU at any time.
- **The wave mostly waits.** Its nodes have work in 98% of the samples, while the disk moves less than half of its bandwidth and 18% of the CPUs are idle. By the code, it waits for the
  [I/O scheduler](io-scheduler.md), which paces it to protect the turns. No counter measures that wait directly.
- **The tail is short, and comes from more work.** In each run, the last node to finish its upload had the most bytes: 1.72 to 1.77 GB, against a mean of 1.67. No node was slower, and there was no fault.
- **What stands in the way:** the upload already raises the commit p99 by 2 to 14 times, so a higher rate would cost latency. The first thing to reduce is the CPU time of a turn, 2.4 ms at this rate.

Not measured: more than five nodes, a real network, separate disks, and loads beyond this one. Nothing was tuned.
