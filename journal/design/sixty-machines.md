# The redesigned archive path on 60 machines

## The question

The markers for each service, the service IDs, the limiter and the rebuild by pack have run only as local processes and in the simulation. On 60 machines with 32 archive
services and TLS:

1. Does an upload wave under live turns finish near the archive's measured rate, with uploaded over kept bytes near 1?
2. Do month-old reads and recalls stay fast when a zone then hangs?
3. What binds next?

One machine cannot answer this, because its nodes and services share their CPUs, one disk and a loopback network. Sixty nodes with 32 services are the smallest cluster in which
a node has many more services than uploads in flight, as it had in the run on 300 machines that collapsed.

## The setup

The build is 1f532878 with `--profile quick`, so without LTO or PGO. Sixty nodes in three zones had VMs with 2 vCPUs and 8 GiB. The 32 services ran on 16 VMs with 4 vCPUs, and five generators
had one such VM each. **Each figure is from one run.** The hosts withheld 8 to 11% of the CPU time on average, and up to 57% on one VM. The network is a tunnel with a round trip of 2 ms, which uses the CPUs of the VMs.

No call failed, and no answer was wrong. The final reads verified all groups of the turns, and a tenth of the files. Requests to the control group, a stalled service and a single service were not measured.

## The answers

| Figure | acfe92bb on 300 machines | Target | 1f532878 on 60 machines |
|---|---|---|---|
| Upload wave, over its limit | Never ends | 1.5 | **2.61, a miss:** 23 s against 8.8 s, for 1 GB a node |
| The last machine, over the 90% | | 1.25 | 1.10 |
| Uploaded over kept bytes | 19 | 1.05 | 1.01 |
| Recall p99, over the quiet one | | 1.2 | **1.68, a miss:** 53 against 32 ms; TCP 17 against 15 ms |
| Archive requests for each pack | 126, on one machine | 6 | 4.8 for each PUT, with probes and listings |
| Rate on a saturated archive | 35 to 43% | 85% | 93% from 2 to 8 s; 38% over the whole wave |
| A zone hangs: month-old p99 | 27 s | 400 ms | 209 to 279 ms, by size |
| There, recall p99 | 1.6 s | 2x the quiet one | **3.5x, a miss:** 113 ms |
| There, errors | 590 | None | None |
| GETs for each rebuilt MB | Over 300, on one machine | 1 | 0.21: 4,477 GETs for 21.6 GB, within 24 s |
| Import for each node | Timeouts at 20 MB/s | 50 MB/s | **29 and 22 MB/s, a miss,** without a repeated commit |

The archive path did not collapse. The two runs differ in size, so the columns show no gain at equal scale.

## What binds next

1. **The tail of the upload wave.** The nodes uploaded 6.3 GB/s from 2 to 8 s, against a measured 6.8 GB/s, and 86% of the bytes within 10 s. The rest took 13 s, while the archive was mostly idle.
   A node sent at most about 140 MB/s, and many sent less. Slow nodes had passed their shards on, so some others had 1.4 to 1.5 times the mean, and three had nothing. Seven more transfers by slow nodes came 11 to 15 s into the wave.
   All of the last six nodes had a change of leader. With two shards a node, one more shard is 50% more work.
2. **Recalls beside bulk downloads.** While the zone hung, recall p99 was 32 to 78 ms before the rebuild, 123 to 193 ms during most of it, and mostly 30 to 60 ms afterwards. Of the 968 slow reads in the
   first 14 s of the rebuild, 93% mainly waited for the confirmation of the leader. They were spread evenly over the nodes, whose CPUs were 28% idle, while the services were 76% idle. The cause is not established:
   the rebuilt copies also go to peers, at 32 MB/s a node, and a leader then has only one follower that answers.
3. **The cooling wave is far from its limit of 7.2 s.** It had migrated on 90% of the nodes after 24 s, and freed their space after 47 s. In its first 20 s, recall p99 was 88 to 127 ms, against 43 ms before;
   the printed ratio of 1.67 averages over 85 s. The CPUs of the nodes were then 22% idle, and the archive sent 3.7 of 9.5 GB/s. The wave took 172,000 GETs of 0.41 MB and **110,000 `claim` requests,** and 28,000 migrations (3%) were abandoned.
4. **Four nodes never counted as done in the cooling wave,** although all data had migrated and the cluster had freed 60 GB. Three had changes of leader. It is open whether their space stayed allocated, or whether the measure
   of one node fails when copies move. One such node makes the duration `never`.

`marker` is the longest wait in both waves, but it is also 92% in the quiet period of the cooling wave. The share counts any waiting migration, so it does not show that markers limit the rate.
The import was not separated from its five generators, which each sent 430 MB/s in the first import.

## Warnings

The nodes logged one kind of warning, 30 times in 11 minutes: "the node is slow, so it passes its leaderships and copies to other nodes". The reasons were fsyncs of the Raft log (17), round trips (8), disk reads (3)
and Raft appends (2). The services logged "refused a connection" 10 times, after a reset or an incomplete TLS handshake.

## Where the time goes

The upload wave was due at 30 s. One zone got SIGSTOP at 85 s, and was killed and restarted at 140 s. Recall p99 was 516 ms in the window of the stop, and up to 160 ms after the restart.

```text
import of 71.86 GB at 28.8 MB/s a node, with 0 repeated commits; then 46 s until the nodes had settled
  generators have finished: half 39.1 s, 90% 41.6 s, the last 41.6 s, which is 1.00x the 90%
the archive sustains 6806 MB/s of PUTs and 9464 MB/s of GETs from 60 machines; 0 errors
upload wave of 60.00 GB on 57 nodes; 100.0% migrated, 0.0% before it was due
  duration                  23.0 s; over the limit: 2.61
  limit                     8.8 s: 7.2 s at 139 MB/s a node; 8.8 s at the measured rate of the archive
  nodes have migrated       half 13.0 s, 90% 21.0 s, the last 23.0 s, which is 1.10x the 90%
  slowest node              43.5 MB/s, which MISSES the gate of 139.0
  freed                     97.54 GB at 4241 MB/s
  bytes for each freed one  written 0.07, compacted 0.05, downloaded -0.00
  uploaded over kept bytes  1.01; before the wave -
  cost ratio                1.110; garbage 11.65 GB, and 13.16 GB before the wave
  quiet growth of garbage   59 MB/s
the last nodes
  node-54: done 23.0 s, migrated 23.0 s (1500 of 1500 MB); leader changes: 1; more work: 1.42x the mean; slower machine: CPU time withheld 29%, mean 10%; waiting: marker 71%, mean 57%
  node-48: done 22.0 s, migrated 22.0 s (1487 of 1487 MB); leader changes: 1; more work: 1.41x the mean; slower machine: CPU time withheld 20%, mean 10%; waiting: marker 77%, mean 57%
  node-50: done 22.0 s, migrated 22.0 s (1491 of 1491 MB); leader changes: 1; more work: 1.42x the mean; waiting: marker 77%, mean 57%
  node-57: done 22.0 s, migrated 22.0 s (1611 of 1611 MB); leader changes: 1; more work: 1.53x the mean; waiting: marker 80%, mean 57%
  node-0: done 21.0 s, migrated 21.0 s (913 of 913 MB); leader changes: 2; waiting: marker 67%, mean 57%
  node-53: done 21.0 s, migrated 21.0 s (1023 of 1023 MB); leader changes: 5; slower machine: CPU time withheld 50%, mean 10%; waiting: marker 58%, mean 57%
quiet, from 0 s to 30 s, the mean of 60 nodes
  computing                 0.19 cores; of all CPUs: idle 68%, other_processes 10%, withheld_by_host 8%, node_user 6%, node_kernel 3%, interrupts 3%
  sending, MB/s             2.7 sent, 1.6 received
  disk, MB/s                0.7 read, 2.5 written, 0.0 compacted; busy 5%
  archive, MB/s             0.0 up, 0.2 down; requests/s: other 1.03, get 0.08, claim 0.01
  any thread waits for      cpu 14%, io 2%
  any migration waits for   archive 1%
  abandoned migrations/s    0.0
  length of queues          -
  rejections/s              -
  commit                    16.64/s of 5.37 ms in the node: replicate 96%
  read                      17.97/s of 3.25 ms in the node: confirm 94%, nvme 10%
  slow commit               0.18/s of 47.01 ms in the node: replicate 99%
  slow read                 0.11/s of 49.08 ms in the node: confirm 75%, nvme 37%, archive 3%
wave until 90% are done, from 30 s to 51 s, the mean of 60 nodes
  computing                 0.44 cores; of all CPUs: idle 46%, other_processes 15%, node_user 14%, withheld_by_host 10%, node_kernel 8%, interrupts 7%
  sending, MB/s             53.2 sent, 3.2 received
  disk, MB/s                53.0 read, 6.6 written, 3.3 compacted; busy 16%
  archive, MB/s             48.2 up, 0.0 down; requests/s: claim 9.62, put 4.29, get 3.30, other 0.80
  any thread waits for      cpu 33%, io 7%
  any migration waits for   marker 57%, archive_write 48%, scheduler 38%, nvme 34%, replicate 17%, queue 6%
  abandoned migrations/s    0.6
  length of queues          upload_memory 0.11
  rejections/s              -
  commit                    16.73/s of 8.66 ms in the node: replicate 96%
  read                      18.06/s of 5.26 ms in the node: confirm 95%, nvme 11%
  slow commit               0.67/s of 40.78 ms in the node: replicate 98%
  slow read                 0.32/s of 58.90 ms in the node: confirm 89%, nvme 25%, archive 2%
20 nodes did not answer from 84 s to 141 s
quiet, from 0 s to 30 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                      29963     5.3    31.8    0.6% |     2.3    14.9    0.0% | 2.3; 2.1
  Commit                      29963     6.5    37.9    0.6% |     2.2    15.6    0.0% | 2.9; 2.4
  MonthOldRead(16384)           562     5.4    27.2    0.2% |     2.2    19.0    0.2% | 2.4; 1.4
  MonthOldRead(262144)          603     7.4    47.1    0.7% |     4.0    25.1    0.2% | 1.8; 1.9
  MonthOldRead(1048576)         629    14.1   164.0    7.2% |     9.0    50.2    1.1% | 1.6; 3.3
  NewClientRead(167000)         593    38.9   139.4   20.2% |     3.5    24.1    0.2% | 11.3; 5.8
wave, from 30 s to 53 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                      22067     6.7    53.3    1.1% |     2.6    17.4    0.0% | 2.6; 3.1
  Commit                      22067     9.0    55.3    1.3% |     2.6    16.1    0.0% | 3.5; 3.4
  MonthOldRead(16384)           428     6.9    63.5    1.6% |     2.5    15.6    0.0% | 2.8; 4.1
  MonthOldRead(262144)          440     9.7   106.6    4.5% |     4.5    16.9    0.0% | 2.2; 6.3
  MonthOldRead(1048576)         457    16.4   168.1    8.3% |     9.7    36.9    0.2% | 1.7; 4.6
  NewClientRead(167000)         425    48.2   168.1   45.2% |     4.1    23.6    0.2% | 11.7; 7.1
outage, from 87 s to 141 s, the mean of 59 nodes
  computing                 0.25 cores; of all CPUs: idle 50%, other_processes 16%, node_user 12%, withheld_by_host 11%, node_kernel 6%, interrupts 5%
  sending, MB/s             7.5 sent, 13.3 received
  disk, MB/s                1.3 read, 9.6 written, 0.6 compacted; busy 6%
  archive, MB/s             0.0 up, 7.0 down; requests/s: get 1.64, other 0.34, claim 0.03
  any thread waits for      cpu 19%, io 3%
  any migration waits for   queue 10%, archive 10%, replicate 7%, archive_limit 3%, nvme 2%, scheduler 1%
  abandoned migrations/s    0.1
  length of queues          rebuild_memory 0.29, repair_memory 0.04
  rejections/s              -
  commit                    16.97/s of 13.69 ms in the node: replicate 98%
  read                      18.32/s of 11.21 ms in the node: confirm 83%, nvme 15%, archive 15%
  slow commit               2.18/s of 52.74 ms in the node: replicate 99%
  slow read                 1.49/s of 51.63 ms in the node: confirm 95%, nvme 13%
outage, from 87 s to 141 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                      54036     8.7   112.7    5.7% |     2.6    19.0    0.0% | 3.3; 5.9
  Commit                      54036    10.8   112.7    7.2% |     2.5    21.0    0.0% | 4.3; 5.4
  MonthOldRead(16384)          1106     9.7   217.2   17.7% |     2.6    19.0    0.1% | 3.8; 11.5
  MonthOldRead(262144)         1085    13.8   209.0   21.9% |     4.6    26.6    0.0% | 3.0; 7.8
  MonthOldRead(1048576)        1075    24.1   278.8   25.3% |    10.0    41.0    0.5% | 2.4; 6.8
  NewClientRead(167000)        1033    56.4   287.0   61.9% |     3.8    24.1    0.0% | 14.7; 11.9
p99 in the wave over the quiet one: recall 1.68, commit 1.46
5 of 5 slices, 5 with a complete final read; 0 errors, 0 wrong answers
the final read has verified 6.09 of 60.00 GB of files; 60 of 60 nodes were sampled; generator CPU 2316 us a turn
```

The cooling wave followed on the same cluster, and was due at 45 s. Its ratio of uploaded to kept bytes describes only the data of the turns, which they overwrite.

```text
import of 131.00 GB at 21.8 MB/s a node, with 0 repeated commits; then 66 s until the nodes had settled
  generators have finished: half 99.1 s, 90% 100.0 s, the last 100.0 s, which is 1.00x the 90%
the archive sustains 6806 MB/s of PUTs and 9464 MB/s of GETs from 60 machines; 0 errors
cooling wave of 60.01 GB on 58 nodes; 100.0% migrated, 0.0% before it was due
  duration                  never; over the limit: -
  limit                     7.2 s: 7.2 s at 139 MB/s a node; 6.3 s at the measured rate of the archive
  nodes have migrated       half 19.0 s, 90% 24.0 s, the last 45.0 s, which is 1.88x the 90%
  nodes have freed          half 29.0 s, 90% 47.0 s, the last never; 4 have not finished
  slowest node              -2.9 MB/s, which MISSES the gate of 139.0
  freed                     60.01 GB at 706 MB/s
  bytes for each freed one  written 1.23, compacted 1.15, downloaded 1.17
  uploaded over kept bytes  2.09; before the wave 2.28
  fresh over expected bytes 1.12 at the start, 1.10 at the end
  cost ratio                1.084; garbage 16.84 GB, and 17.99 GB before the wave
  quiet growth of garbage   67 MB/s
the last nodes
  node-53: done never, migrated 21.0 s (989 of 989 MB); leader changes: 5; slower machine: CPU time withheld 24%, mean 8%; waiting: marker 62%, mean 62%
  node-10: done never, migrated 30.0 s (971 of 971 MB); waiting: marker 67%, mean 62%
  node-3: done never, migrated 23.0 s (1540 of 1540 MB); leader changes: 1; more work: 1.49x the mean; waiting: marker 78%, mean 62%
  node-59: done never, migrated 45.0 s (1523 of 1523 MB); leader changes: 2; more work: 1.47x the mean; waiting: marker 72%, mean 62%
  node-35: done 47.0 s, migrated 24.0 s (1521 of 1521 MB); leader changes: 1; more work: 1.47x the mean; waiting: marker 61%, mean 62%
  node-37: done 47.0 s, migrated 41.0 s (1541 of 1541 MB); leader changes: 2; more work: 1.49x the mean; waiting: marker 59%, mean 62%
quiet, from 30 s to 45 s, the mean of 60 nodes
  computing                 0.24 cores; of all CPUs: idle 65%, other_processes 12%, node_user 8%, withheld_by_host 8%, node_kernel 4%, interrupts 4%
  sending, MB/s             2.8 sent, 1.5 received
  disk, MB/s                0.8 read, 2.7 written, 0.0 compacted; busy 7%
  archive, MB/s             0.2 up, 0.2 down; requests/s: claim 4.29, get 1.35, put 1.13, other 0.80
  any thread waits for      cpu 16%, io 3%
  any migration waits for   marker 92%, archive_write 12%, replicate 3%, scheduler 1%, archive 1%
  abandoned migrations/s    0.0
  length of queues          -
  rejections/s              -
  commit                    16.70/s of 5.84 ms in the node: replicate 96%
  read                      17.94/s of 3.39 ms in the node: confirm 94%, nvme 13%
  slow commit               0.17/s of 40.27 ms in the node: replicate 98%
  slow read                 0.09/s of 53.11 ms in the node: confirm 75%, nvme 38%, archive 5%
wave until 90% are done, from 45 s to 92 s, the mean of 60 nodes
  computing                 0.54 cores; of all CPUs: idle 42%, node_user 19%, other_processes 17%, node_kernel 8%, withheld_by_host 8%, interrupts 5%
  sending, MB/s             3.5 sent, 27.2 received
  disk, MB/s                26.0 read, 28.9 written, 24.4 compacted; busy 14%
  archive, MB/s             0.2 up, 24.8 down; requests/s: get 59.21, claim 35.81, other 0.66, put 0.64
  any thread waits for      cpu 38%, io 6%
  any migration waits for   marker 62%, archive 34%, scheduler 33%, replicate 30%, archive_limit 25%, nvme 22%, queue 9%, archive_write 7%
  abandoned migrations/s    9.8
  length of queues          upload_memory 4.90, background_archive_requests 1.33
  rejections/s              -
  commit                    16.61/s of 12.32 ms in the node: replicate 97%
  read                      18.54/s of 7.44 ms in the node: confirm 90%, nvme 13%, archive 5%
  slow commit               2.05/s of 44.47 ms in the node: replicate 98%
  slow read                 0.88/s of 51.64 ms in the node: confirm 90%, nvme 20%, archive 3%
quiet, from 30 s to 45 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                      13965     6.1    43.0    0.7% |     2.6    22.5    0.0% | 2.3; 1.9
  Commit                      13965     7.8    43.0    0.6% |     2.6    25.1    0.2% | 3.0; 1.7
  MonthOldRead(16384)           268     6.3    56.4    1.1% |     2.9    24.6    0.4% | 2.2; 2.3
  MonthOldRead(262144)          265     8.5    73.8    3.0% |     4.7    27.7    0.0% | 1.8; 2.7
  MonthOldRead(1048576)         270    15.6    98.4    5.9% |    10.5    46.1    0.4% | 1.5; 2.1
  NewClientRead(167000)         247    42.0   270.6   39.3% |     3.7    19.5    0.4% | 11.3; 13.9
wave, from 45 s to 130 s: single requests, of which 0 failed
                              count  p50 ms  p99 ms  >50 ms | TCP p50     p99  >50 ms | over TCP
  Recall                      85805     6.5    71.7    2.1% |     2.6    24.6    0.1% | 2.5; 2.9
  Commit                      85805     8.7    75.8    3.2% |     2.6    24.6    0.1% | 3.4; 3.1
  MonthOldRead(16384)          1536     6.3    73.8    2.3% |     2.6    26.1    0.0% | 2.5; 2.8
  MonthOldRead(262144)         1557     9.2    96.3    2.8% |     4.7    28.2    0.2% | 1.9; 3.4
  MonthOldRead(1048576)        1557    15.9   127.0    7.0% |    10.5    40.0    0.5% | 1.5; 3.2
  NewClientRead(167000)        1567    46.1   164.0   42.1% |     3.9    30.2    0.3% | 11.8; 5.4
  Read of a cooling group              13.8   303.4
p99 in the wave over the quiet one: recall 1.67, commit 1.76
5 of 5 slices, 5 with a complete final read; 0 errors, 0 wrong answers
the final read has verified 11.76 of 120.04 GB of files; 60 of 60 nodes were sampled; generator CPU 1592 us a turn
```

## The commands

The variables and `tiermem.toml` are those of [a run at full size](../../docs/reference/benchmark-program.md#a-run-at-full-size), with `nvme.capacity = "20 GiB"`. All steps took 11 minutes.

```sh
# On each machine of the archive, for the ports 7403 and 7404; on each node; and then once:
tiermem archive run --listen 0.0.0.0:$PORT --advertise-host $HOST --data-dir /data/archive-$PORT --config tiermem.toml &
tiermem node run --name node-$I --zone zone-$((I % 3)) --listen 0.0.0.0:7400 --advertise-host $HOST --data-dir /data/node --archive $ARCHIVE --config tiermem.toml &
tiermem-bench tcp-reference --listen 0.0.0.0:7300 &
tiermem init --endpoints $ENDPOINTS --timeout 40s

# On each node:
tiermem-bench archive-rate --archive $ARCHIVE --index $I --concurrency 8 --duration 8s --start-at $START --json > archive-$I.json

# On each generator:
COMMON="--endpoints $ENDPOINTS --slice $I/5 --groups 48000 --rate 1000 --window 2s --wave-size 60GB --import-concurrency 256 --tcp-reference $REFERENCES --verify-percent 10"
tiermem-bench scale $COMMON --run-name upload --kind upload --probes 3000 --duration 150s --output upload-$I.json
tiermem-bench scale $COMMON --run-name cooling --wave-percent 50 --upload-delay 15s --probes 2400 --duration 130s --output cooling-$I.json

# On each node of one zone, 85 s after the start of the turns of the first run. Then kill the process, and start it again.
kill -STOP $NODE_PID; sleep 55

tiermem-bench scale-merge upload-*.json archive-*.json
tiermem-bench scale-merge cooling-*.json archive-*.json
```

With `--concurrency 3`, the archive sustained 6.3 GB/s of PUTs and 4.4 GB/s of GETs; with 8, 6.8 and 9.5 GB/s. So the PUTs were saturated, at 425 MB/s for each machine, with 16% of its CPUs idle. The limit of the GETs may be higher.
At that rate, 64 such machines sustain 27 GB/s, and 300 nodes at 139 MB/s would send 42 GB/s.
