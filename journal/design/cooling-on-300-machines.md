# The cooling wave on 300 machines

## The question

The archive path has run on 60 machines. Holes, streamed read-backs, merged traces and the read in one round trip have run only as local processes. On 300 machines with 64 archive services:

1. Does a cooling wave of 2 GB a node end under 5,000 turns/s, how far from its limit, and with which recall p99?
2. Does an upload wave, which never ended with acfe92bb, end now? Do reads stay fast when a zone then hangs?
3. What binds next?

A smaller cluster cannot answer this. The collapse of acfe92bb needed hundreds of nodes on one control leader, and a client's connections are as idle as at full size only if it has 300 of them.

## The setup

The build is 6b3d134c with `cargo build --release`, so without PGO. It has the holes, the streamed read-backs and the read in one round trip, but **no merged traces,** and not the fix of NETWORK-13.
The 300 nodes had 2 vCPUs and 8 GiB each, in three zones, with 600 shards and TLS. The 64 services and 24 generators had a VM with 4 vCPUs each. **Each figure is from one run.**
The hosts withheld 13 to 16% of the CPU time, and up to 60% on single VMs. The network is a tunnel that uses the CPUs of the VMs. These machines were noisier than those of acfe92bb:
a plain TCP exchange had a p99 of 47 to 50 ms, against 38.

```sh
tiermem-bench archive-rate --concurrency 5 --duration 8s ...
COMMON="--rate 5000 --window 2s --import-concurrency 256 --verify-percent 5 --tcp-reference ..."
tiermem-bench scale $COMMON --groups 240000 --wave-size 600GB --wave-percent 55 --upload-delay 15s --wave-after 60s --duration 140s --probes 12000 --settle-time 6s --settle-timeout 75s
tiermem-bench scale $COMMON --groups 120000 --kind upload --wave-size 150GB --wave-after 24s --duration 126s --probes 7200 --settle-time 4s --settle-timeout 20s
```

The disks of the services have 24 GB, so 55% of the files cool instead of 30%, and the upload wave has only 0.5 GB a node. The final reads verified all groups of the turns and 5% of the files.
No answer was wrong. Two first reads of new clients timed out while the zone hung; no other call failed. The run took 303 core-hours, a third of them before the first node started.

## The answers

| Figure | acfe92bb | Target | 6b3d134c |
|---|---|---|---|
| Cooling wave of 600 GB; its limit is 20.4 s | Not run | 1.5x the limit | **Missed.** Half of the nodes after 63 s and 90% after 77 s (3.8x). Eight had not finished when the turns ended after 80 s, with 0.7% of the bytes. |
| Bytes written; downloaded, for each freed one | 2.2; 1.9 on one machine | 0.3; 1.3 | 0.05; 1.10 |
| Recall p99 in that wave | 54 ms, in an upload wave | 50 ms where TCP takes 38 | **Missed:** 74 ms, with TCP at 44. In its first 20 s, the windows of 2 s had 78 to 115 ms. |
| The same over the quiet p99; that of commits | | 1.2; 1.5 | 1.09; 1.43, but over 80 s of which half moved little, and against a quiet period in which TCP was slower. **I do not count it as met.** |
| Quiet recall over TCP, p50; p99 | 2.1; 1.4 | 1.3; 1.1 | 1.3 to 1.4; 1.2 to 1.3 |
| Quiet month-old MiB over TCP, p50; p99 | 2.0; 2.4 | 1.3 | 1.2; 0.9 and 1.6 |
| First read of a new client over TCP, p50 | 10 | 5 | **Missed:** 11 to 13; 6.4 on 12 machines |
| Upload wave of 150 GB; its limit is 7.1 s | 650 GB never ended | 1.5x the limit; the last within 1.25x the 90% | **Missed.** Half after 14 s, 90% after 17 s, the next to last after 25 s, the last after 42 s. |
| Uploaded over kept bytes | 19 | 1.05 | 1.03 |
| A zone hangs: recall p99; month-old p99; errors | 1.6 s; 27 s; 590 | 2x quiet; 400 ms; 0 | **Missed:** 3.9 s; 4.4 s; 2. See CLIENT-42 below. |
| Import for each node | Timeouts at 20 MB/s | 50 MB/s | **Missed:** 17 MB/s until the last generator ended, without a repeated commit; 41 MB/s on 12 machines |

Nothing collapsed. The import also uploaded 1.1 TB within five minutes.

## What binds next

1. **The slowest archive services.** From 2 to 20 s the nodes downloaded 20 to 23 GB/s, of a measured 29.5, and the CPUs of the services were 14% idle. Each service holds an equal share of the packs, and every
   node needs packs from all. Half of the services had sent 95% of their bytes after 44 s, and the last two after 66 and 76 s. Those two had 3 to 4% of idle CPU time, one with 57% withheld. From 38 to 56 s, 70 to 85% of the nodes
   waited for `archive_limit`, and each received 4 to 13 MB/s. So the summed rate is the wrong limit for a cooling wave: the slowest service sets it, at 160 MB/s for its 11 to 13 GB. Fewer bytes for slow services at the upload, or a
   verification that the service computes, would move it. A GET had about 1 MB, and came with 0.3 requests for markers and claims.
2. **The floor of the scheduler.** Three nodes waited for their own scheduler 98% of the time, and one of them, whose machine was not reported as slow, moved a steady 15 to 20 MB/s. One of the three was also last in the upload wave.
   I infer that noise keeps their measured latency above its baseline, and that less background work does not lower it.
3. **Shards of slow nodes.** The nodes logged about 320 times that they were slow. Twenty-four led no shard at the start of the wave, and four of the last eight had 1.4 times the mean work. The import abandoned 397,000 migrations, and the wave 8 a second on each node.
4. **The CPU time of the network.** On 12 quiet machines (below), the wave raised the p99 of a plain TCP exchange from 6 to 21 ms, and that of a recall from 9 to 34 ms. The ratio stayed at 1.5 to 1.6. Other processes, which include the tunnel,
   took 20% of the CPUs, and the node 28%. So on these machines, a ratio of 1.2 at the full rate needs fewer downloaded bytes, and not only less work in the node.
5. **Slow reads now wait for the disk,** not for the leader's confirmation, which 1.5 to 2.4% of the reads still needed. In the quiet period, 89% of their time was `nvme`; acfe92bb had 82% waiting for the confirmation.
6. **A hanging zone.** A client whose only seed hung probed all 300 nodes every 50 ms (CLIENT-42, also in acfe92bb, and fixed since). Each generator samples its nodes through such clients, and all those of eight generators hung.
   The eight saturated their CPUs: even their TCP exchanges took seconds. Their probes also loaded the nodes. The other 16 generators had a recall p99 of 168 to 217 ms in the median window, against 57 ms before, which still misses the target.
   Shards with a core use the leader's round, which was 71% of the reads, and slow reads spent 94% of their time in it.
7. **A new client** takes 60 to 80 ms, against 20 ms on 12 machines. The size of the map, and the tunnel's delay for a first packet, are the candidates; I did not separate them.
8. **Standing garbage** is 380 MB on each node, and was still growing by 0.9 MB/s a node in the quiet period.

Requests to the control group were not counted.

## Where the time goes

The cooling wave:

```text
import of 1146.04 GB at 16.9 MB/s a node, with 0 repeated commits; then 74 s until the nodes had settled
  generators have finished: half 187.2 s, 90% 208.8 s, the last 225.8 s, which is 1.08x the 90%
the archive sustains 21071 MB/s of PUTs and 29460 MB/s of GETs from 300 machines; 0 errors
cooling wave of 600.02 GB on 276 nodes; 99.3% migrated, 0.0% before it was due
  duration                  never; over the limit: -
  limit                     20.4 s: 14.4 s at 139 MB/s a node; 20.4 s at the measured rate of the archive
  nodes have migrated       half 63.0 s, 90% 77.0 s, the last never; 8 have not finished
  nodes have freed          half 63.0 s, 90% 77.0 s, the last never; 8 have not finished
  slowest node              6.4 MB/s, which MISSES the gate of 139.0
  freed                     595.78 GB at 7433 MB/s
  bytes for each freed one  written 0.05, compacted 0.04, downloaded 1.10
  uploaded over kept bytes  2.35; before the wave 2.27
  fresh over expected bytes 1.13 at the start, 1.40 at the end
  cost ratio                1.135; garbage 113.13 GB, and 113.93 GB before the wave
  quiet growth of garbage   270 MB/s
the last nodes
  node-156: done never, migrated never (646 of 1938 MB); slower machine: CPU time withheld 48%, mean 15%; waiting: scheduler 98%, mean 24%
  node-2: done never, migrated never (1104 of 2009 MB); waiting: scheduler 98%, mean 24%
  node-228: done never, migrated never (1150 of 2031 MB); slower machine: CPU time withheld 36%, mean 15%; waiting: scheduler 99%, mean 24%
  node-251: done never, migrated never (1950 of 1980 MB); slower machine: CPU time withheld 29%, mean 15%; waiting: archive 97%, mean 73%
  node-24: done never, migrated never (2566 of 3003 MB); more work: 1.38x the mean; waiting: archive 99%, mean 73%
  node-192: done never, migrated never (2598 of 3027 MB); leader changes: 2; more work: 1.39x the mean; waiting: archive 63%, mean 73%
  node-152: done never, migrated never (2873 of 3018 MB); leader changes: 2; more work: 1.39x the mean; waiting: archive 99%, mean 73%
  node-41: done never, migrated never (2905 of 3027 MB); more work: 1.39x the mean; waiting: archive 97%, mean 73%
quiet, from 30 s to 60 s, the mean of 300 nodes
  computing                 0.25 cores; of all CPUs: idle 59%, withheld_by_host 15%, other_processes 10%, node_user 9%, node_kernel 4%, interrupts 3%
  sending, MB/s             3.4 sent, 3.4 received
  disk, MB/s                0.8 read, 3.6 written, 0.0 compacted; busy 9%
  archive, MB/s             0.2 up, 1.4 down; requests/s: claim 4.73, get 1.71, other 1.26, put 1.04
  any thread waits for      cpu 18%, io 4%
  any migration waits for   marker 89%, archive_write 12%, replicate 4%, archive 3%, scheduler 1%, archive_limit 1%
  abandoned migrations/s    0.8
  length of queues          -
  rejections/s              -
  read confirmations/s      term_query 69.38, by_client 17.39, quorum_query 1.78, by_leader 0.26
  commit                    16.68/s of 8.83 ms in the node: replicate 97%
  read                      17.83/s of 1.49 ms in the node: nvme 76%, confirm 10%, archive 3%
  slow commit               0.69/s of 42.28 ms in the node: replicate 98%
  slow read                 0.14/s of 52.45 ms in the node: nvme 89%, confirm 12%, archive 6%
wave until 90% are done, from 60 s to 137 s, the mean of 300 nodes
  computing                 0.44 cores; of all CPUs: idle 44%, other_processes 16%, node_user 15%, withheld_by_host 15%, node_kernel 6%, interrupts 4%
  sending, MB/s             3.3 sent, 31.9 received
  disk, MB/s                2.8 read, 5.0 written, 0.9 compacted; busy 14%
  archive, MB/s             0.2 up, 29.7 down; requests/s: get 29.27, claim 12.19, other 1.06, put 0.28
  any thread waits for      cpu 34%, io 7%
  any migration waits for   archive 73%, archive_limit 69%, queue 37%, marker 37%, scheduler 24%, replicate 16%, archive_write 5%, nvme 1%
  abandoned migrations/s    8.4
  length of queues          read_backs 27.61
  rejections/s              -
  read confirmations/s      term_query 72.11, by_client 18.00, quorum_query 2.72, by_leader 0.44
  commit                    16.68/s of 14.01 ms in the node: replicate 97%
  read                      18.69/s of 3.51 ms in the node: nvme 42%, archive 39%, confirm 12%
  slow commit               2.27/s of 45.18 ms in the node: replicate 97%, copy 1%
  slow read                 0.30/s of 67.74 ms in the node: nvme 57%, archive 27%, confirm 19%
quiet, from 30 s to 60 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                     150154     5.4    67.6    2.0% |     4.1    50.2    1.1% | 1.3; 1.3
  Commit                     150154    10.8    75.8    2.8% |     4.1    51.2    1.1% | 2.6; 1.5
  MonthOldRead(16384)          2488     6.3    73.8    2.7% |     4.0    48.2    0.9% | 1.6; 1.5
  MonthOldRead(262144)         2583     9.5    98.4    3.9% |     6.9    65.6    2.3% | 1.4; 1.5
  MonthOldRead(1048576)        2553    17.9   164.0   12.6% |    15.1   104.5    9.1% | 1.2; 1.6
  NewClientRead(167000)        2625    73.8   336.1   78.7% |     5.8    62.5    1.8% | 12.8; 5.4
wave, from 60 s to 140 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                     400480     5.9    73.8    2.3% |     3.8    44.1    0.7% | 1.6; 1.7
  Commit                     400480    13.6   108.6    7.1% |     3.7    43.0    0.7% | 3.7; 2.5
  MonthOldRead(16384)          6756     7.4    98.4    3.9% |     3.8    45.1    0.7% | 2.0; 2.2
  MonthOldRead(262144)         6619    10.8   112.7    5.9% |     6.3    51.2    1.0% | 1.7; 2.2
  MonthOldRead(1048576)        6671    20.5   192.6   15.3% |    13.1    88.1    5.6% | 1.6; 2.2
  NewClientRead(167000)        6727    79.9   360.7   77.0% |     5.3    49.2    1.0% | 15.2; 7.3
  Read of a cooling group              12.0   590.3
p99 in the wave over the quiet one: recall 1.09, commit 1.43
24 of 24 slices, 24 with a complete final read; 0 errors, 0 wrong answers
the final read has verified 54.48 of 1091.25 GB of files; 300 of 300 nodes were sampled; generator CPU 1645 us a turn
```

The upload wave. One zone got SIGSTOP at 64 s, and was killed and restarted at 119 s. The last node ended the wave at 66 s, so **the rows and ratios of that wave include the first 2 s of the outage.**
From 24 to 42 s, the windows had a recall p99 of 48 to 68 ms, against 42 to 88 ms before.

```text
import of 179.20 GB at 19.1 MB/s a node, with 0 repeated commits; then 21 s until the nodes had settled
  generators have finished: half 26.6 s, 90% 31.1 s, the last 31.2 s, which is 1.00x the 90%
the archive sustains 21071 MB/s of PUTs and 29460 MB/s of GETs from 300 machines; 0 errors
upload wave of 150.01 GB on 275 nodes; 100.0% migrated, 0.0% before it was due
  duration                  42.0 s; over the limit: 5.90
  limit                     7.1 s: 3.6 s at 139 MB/s a node; 7.1 s at the measured rate of the archive
  nodes have migrated       half 14.0 s, 90% 17.0 s, the last 42.0 s, which is 2.47x the 90%
  slowest node              12.0 MB/s, which MISSES the gate of 139.0
  freed                     294.04 GB at 7001 MB/s
  bytes for each freed one  written 0.09, compacted 0.06, downloaded 0.01
  uploaded over kept bytes  1.03; before the wave -
  cost ratio                1.117; garbage 137.01 GB, and 131.02 GB before the wave
  quiet growth of garbage   277 MB/s
the last nodes
  node-228: done 42.0 s, migrated 42.0 s (503 of 506 MB); slower machine: CPU time withheld 28%, mean 13%; waiting: scheduler 91%, mean 19%
  node-91: done 25.0 s, migrated 25.0 s (553 of 553 MB); slower machine: CPU time withheld 46%, mean 13%; waiting: marker 78%, mean 60%
  node-41: done 23.0 s, migrated 23.0 s (788 of 788 MB); more work: 1.44x the mean; slower machine: CPU time withheld 38%, mean 13%; slower machine: disk busy 33%, mean 16%; waiting: marker 86%, mean 60%
  node-195: done 21.0 s, migrated 21.0 s (508 of 508 MB); slower machine: CPU time withheld 39%, mean 13%; slower machine: disk busy 28%, mean 16%; waiting: marker 77%, mean 60%
  node-38: done 21.0 s, migrated 21.0 s (514 of 514 MB); waiting: marker 81%, mean 60%
  node-66: done 21.0 s, migrated 21.0 s (518 of 518 MB); leader changes: 2; waiting: archive_write 59%, mean 60%
  node-200: done 20.0 s, migrated 20.0 s (477 of 477 MB); waiting: archive_write 75%, mean 60%
  node-209: done 20.0 s, migrated 20.0 s (486 of 486 MB); slower machine: CPU time withheld 28%, mean 13%; waiting: marker 81%, mean 60%
quiet, from 0 s to 24 s, the mean of 300 nodes
  computing                 0.20 cores; of all CPUs: idle 64%, withheld_by_host 13%, other_processes 10%, node_user 7%, interrupts 3%, node_kernel 3%
  sending, MB/s             3.9 sent, 1.9 received
  disk, MB/s                2.0 read, 2.8 written, 0.0 compacted; busy 7%
  archive, MB/s             1.6 up, 0.5 down; requests/s: claim 1.75, other 0.83, get 0.67, put 0.10
  any thread waits for      cpu 15%, io 3%
  any migration waits for   archive 1%
  abandoned migrations/s    0.1
  length of queues          -
  rejections/s              -
  read confirmations/s      term_query 67.88, by_client 17.06, quorum_query 1.72, by_leader 0.37
  commit                    16.68/s of 7.65 ms in the node: replicate 96%
  read                      17.44/s of 0.64 ms in the node: nvme 56%, confirm 16%
  slow commit               0.46/s of 36.82 ms in the node: replicate 98%
  slow read                 0.03/s of 43.54 ms in the node: nvme 83%, confirm 18%, archive 1%
wave until 90% are done, from 24 s to 41 s, the mean of 300 nodes
  computing                 0.42 cores; of all CPUs: idle 48%, node_user 14%, withheld_by_host 13%, other_processes 12%, node_kernel 7%, interrupts 6%
  sending, MB/s             33.7 sent, 3.8 received
  disk, MB/s                34.5 read, 8.1 written, 3.2 compacted; busy 16%
  archive, MB/s             29.4 up, 0.6 down; requests/s: claim 4.89, get 3.23, put 2.00, other 0.27
  any thread waits for      cpu 28%, io 7%
  any migration waits for   marker 60%, archive_write 60%, nvme 22%, scheduler 19%, replicate 12%, queue 7%, archive 2%, archive_limit 1%
  abandoned migrations/s    0.3
  length of queues          upload_memory 0.14
  rejections/s              -
  read confirmations/s      term_query 67.97, by_client 16.98, quorum_query 1.86, by_leader 0.30
  commit                    16.58/s of 10.33 ms in the node: replicate 96%
  read                      17.38/s of 1.32 ms in the node: nvme 67%, confirm 14%
  slow commit               1.07/s of 40.73 ms in the node: replicate 97%
  slow read                 0.11/s of 43.52 ms in the node: nvme 74%, confirm 25%, archive 1%
100 nodes did not answer from 63 s to 124 s
quiet, from 0 s to 24 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                     120171     5.3    57.4    1.4% |     3.8    47.1    0.9% | 1.4; 1.2
  Commit                     120171    10.2    61.5    1.9% |     3.7    45.1    0.8% | 2.8; 1.4
  MonthOldRead(16384)          1392     5.8    75.8    2.4% |     3.7    49.2    0.9% | 1.6; 1.5
  MonthOldRead(262144)         1414     9.2    71.7    3.5% |     7.3    73.8    2.6% | 1.3; 1.0
  MonthOldRead(1048576)        1342    17.4   139.4   11.4% |    15.1   151.7    8.6% | 1.2; 0.9
  NewClientRead(167000)        1336    59.4   258.2   61.9% |     5.5    61.5    2.1% | 10.8; 4.2
wave, from 24 s to 66 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                     209542     5.4   180.4    2.7% |     3.2    54.3    1.1% | 1.7; 3.3
  Commit                     209542    11.0   108.6    3.6% |     3.2    57.4    1.2% | 3.4; 1.9
  MonthOldRead(16384)          2460     6.3   319.7    4.3% |     3.3    62.5    1.4% | 1.9; 5.1
  MonthOldRead(262144)         2452     9.5   209.0    5.2% |     5.4    60.4    1.3% | 1.8; 3.5
  MonthOldRead(1048576)        2411    16.9   311.6   11.7% |    12.0   112.7    3.9% | 1.4; 2.8
  NewClientRead(167000)        2399    62.5   705.0   63.5% |     4.6    86.1    1.5% | 13.6; 8.2
outage, from 66 s to 124 s, the mean of 297 nodes
  computing                 0.34 cores; of all CPUs: idle 35%, other_processes 18%, node_user 17%, withheld_by_host 16%, node_kernel 7%, interrupts 5%
  sending, MB/s             9.5 sent, 26.1 received
  disk, MB/s                1.0 read, 14.3 written, 0.3 compacted; busy 8%
  archive, MB/s             0.0 up, 17.4 down; requests/s: get 12.55, other 0.26, claim 0.11
  any thread waits for      cpu 29%, io 4%
  any migration waits for   archive 33%, queue 25%, archive_limit 22%, replicate 13%, nvme 3%, scheduler 3%
  abandoned migrations/s    1.8
  length of queues          rebuild_memory 1.18, background_archive_reads 0.05
  rejections/s              -
  read confirmations/s      term_query 16.16, by_leader 12.89, by_client 5.22, quorum_query 5.20
  commit                    16.79/s of 31.43 ms in the node: replicate 98%
  read                      17.59/s of 19.54 ms in the node: confirm 84%, nvme 13%, archive 12%
  slow commit               6.64/s of 61.76 ms in the node: replicate 99%
  slow read                 3.63/s of 59.33 ms in the node: confirm 94%, nvme 10%, archive 1%
outage, from 66 s to 124 s: single requests, of which 2 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                     289444    36.9  3934.2   44.0% |     7.2  2032.6   31.7% | 5.1; 1.9
  Commit                     289444    45.1  2230.3   47.0% |     7.2  2032.6   32.0% | 6.3; 1.1
  MonthOldRead(16384)          3096    98.4  4329.5   60.9% |     7.0  1934.3   31.9% | 14.0; 2.2
  MonthOldRead(262144)         3173   116.8  4329.5   64.4% |    11.0  2426.9   33.0% | 10.6; 1.8
  MonthOldRead(1048576)        3306   131.2  4460.5   69.1% |    19.0  4198.4   34.8% | 6.9; 1.1
  NewClientRead(167000)        3231   287.0  6819.8   94.2% |     9.0  2164.7   32.2% | 32.0; 3.2
p99 in the wave over the quiet one: recall 3.14, commit 1.77
24 of 24 slices, 24 with a complete final read; 2 errors, 0 wrong answers
the final read has verified 7.65 of 150.01 GB of files; 300 of 300 nodes were sampled; generator CPU 2835 us a turn
```

The same build on 12 machines with 3 services, whose hosts withheld only 2 to 5%, with 1 GB a node:

```text
import of 26.29 GB at 41.1 MB/s a node, with 0 repeated commits; then 24 s until the nodes had settled
  generators have finished: half 53.1 s, 90% 53.3 s, the last 53.3 s, which is 1.00x the 90%
cooling wave of 12.00 GB on 12 nodes; 100.0% migrated, 0.0% before it was due
  duration                  16.0 s; over the limit: 2.22
  limit                     7.2 s: 7.2 s at 139 MB/s a node; the rate of the archive is not measured
  nodes have migrated       half 12.0 s, 90% 14.0 s, the last 16.0 s, which is 1.14x the 90%
  nodes have freed          half 12.0 s, 90% 14.0 s, the last 16.0 s, which is 1.14x the 90%
  slowest node              61.5 MB/s, which MISSES the gate of 139.0
  freed                     12.00 GB at 750 MB/s
  bytes for each freed one  written 0.03, compacted 0.00, downloaded 1.15
  uploaded over kept bytes  2.08; before the wave 2.09
  fresh over expected bytes 1.14 at the start, 1.13 at the end
  cost ratio                1.149; garbage 3.24 GB, and 3.60 GB before the wave
  quiet growth of garbage   -16 MB/s
the last nodes
  node-8: done 16.0 s, migrated 16.0 s (1039 of 1039 MB); slower machine: CPU time withheld 37%, mean 5%; slower machine: disk busy 26%, mean 14%; waiting: archive 77%, mean 75%
  node-4: done 14.0 s, migrated 14.0 s (991 of 991 MB); waiting: archive 76%, mean 75%
quiet, from 30 s to 60 s, the mean of 12 nodes
  computing                 0.22 cores; of all CPUs: idle 78%, node_user 8%, other_processes 6%, node_kernel 3%, interrupts 3%, withheld_by_host 2%
  sending, MB/s             6.5 sent, 1.4 received
  disk, MB/s                2.8 read, 2.3 written, 0.1 compacted; busy 6%
  archive, MB/s             0.2 up, 0.0 down; requests/s: claim 2.46, get 1.11, put 1.11, other 1.09
  any thread waits for      cpu 8%, io 2%
  any migration waits for   marker 92%, archive_write 10%, replicate 2%
  abandoned migrations/s    0.0
  length of queues          -
  rejections/s              -
  read confirmations/s      term_query 84.95, by_client 21.32, quorum_query 0.61, by_leader 0.01
  commit                    16.65/s of 4.21 ms in the node: replicate 94%
  read                      22.76/s of 0.61 ms in the node: nvme 49%, confirm 28%
  slow commit               0.01/s of 34.00 ms in the node: replicate 100%
  slow read                 0.01/s of 46.50 ms in the node: confirm 99%, nvme 20%
wave until 90% are done, from 60 s to 74 s, the mean of 12 nodes
  computing                 0.57 cores; of all CPUs: idle 41%, node_user 20%, other_processes 20%, node_kernel 8%, interrupts 5%, withheld_by_host 5%
  sending, MB/s             7.3 sent, 84.0 received
  disk, MB/s                4.7 read, 4.8 written, 0.3 compacted; busy 14%
  archive, MB/s             0.1 up, 81.3 down; requests/s: get 88.89, claim 11.39, put 0.48, other 0.30
  any thread waits for      cpu 40%, io 7%
  any migration waits for   archive 75%, queue 64%, scheduler 51%, archive_limit 51%, marker 42%, replicate 20%, archive_write 11%, nvme 1%
  abandoned migrations/s    0.0
  length of queues          read_backs 36.12
  rejections/s              -
  read confirmations/s      term_query 89.12, by_client 22.83, quorum_query 4.28, by_leader 0.63
  commit                    16.60/s of 8.98 ms in the node: replicate 96%
  read                      25.15/s of 4.35 ms in the node: archive 67%, nvme 16%, confirm 13%
  slow commit               0.78/s of 35.69 ms in the node: replicate 98%
  slow read                 0.11/s of 33.83 ms in the node: confirm 59%, nvme 50%
quiet, from 30 s to 60 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                       5993     3.1     9.0    0.0% |     2.1     6.0    0.0% | 1.5; 1.5
  Commit                       5993     6.0    16.1    0.0% |     2.1     5.9    0.0% | 2.8; 2.7
  MonthOldRead(16384)           560     3.4    11.5    0.0% |     2.1     6.5    0.0% | 1.6; 1.8
  MonthOldRead(262144)          519     5.1    11.5    0.0% |     3.7     7.3    0.2% | 1.4; 1.6
  MonthOldRead(1048576)         605    10.2    19.5    0.0% |     8.2    20.5    0.0% | 1.2; 1.0
  NewClientRead(167000)         517    20.0    46.1    0.6% |     3.1     7.7    0.0% | 6.4; 6.0
wave, from 60 s to 76 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                       3182     3.8    33.8    0.3% |     2.4    21.0    0.0% | 1.6; 1.6
  Commit                       3182     9.0    62.5    1.8% |     2.3    20.5    0.3% | 3.9; 3.0
  MonthOldRead(16384)           319     4.2    31.8    0.0% |     2.3    26.6    0.4% | 1.8; 1.2
  MonthOldRead(262144)          263     6.3    52.3    1.5% |     4.1    22.0    0.3% | 1.5; 2.4
  MonthOldRead(1048576)         325    11.8    82.0    4.6% |     9.5   108.6    2.6% | 1.2; 0.8
  NewClientRead(167000)         267    28.7    96.3   16.5% |     3.3    28.7    0.4% | 8.8; 3.4
  Read of a cooling group               5.5   401.7
p99 in the wave over the quiet one: recall 3.77, commit 3.87
2 of 2 slices, 2 with a complete final read; 0 errors, 0 wrong answers
the final read has verified 1.11 of 21.83 GB of files; 12 of 12 nodes were sampled; generator CPU 2782 us a turn
```
