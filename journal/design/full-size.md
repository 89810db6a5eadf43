# The main job on 300 machines

acfe92bb ran on 300 VMs with 2 vCPUs and 8 GiB each, in three zones, with 600 shards, TLS, 512 MiB of DRAM tier and otherwise default settings. The bundled
archive services and 24 load generators had their own VMs with 4 vCPUs. Each figure is from one run. **No answer was wrong, and every final read that ended was complete.**

The machines are noisy. Their hosts withheld 12% of the CPU time on average, and over 29% on a tenth of them. The network is a tunnel that uses the nodes' CPUs, has
a round trip of 3 ms, and delays the first packet to a new peer. A node held 0.3 to 2.3 GB of live data, not the required 1.67 TB. The waves are uploads (fresh to warm).

```sh
tiermem-bench scale --slice $I/24 --run-name a --groups 240000 --rate 5000 --duration 130s --window 5s --wave-size 600GB --wave-after 40s --probes 4800 --tcp-reference ...
tiermem-bench scale --slice $I/24 --run-name b --groups 120000 --rate 5000 --duration 200s --window 5s --wave-size 75GB --wave-after 30s --probes 7200 --tcp-reference ...
tiermem-bench scale --slice $I/24 --run-name c --groups 120000 --rate 20000,40000,70000,100000 --duration 20s --window 5s
```

A script sampled the counters of the kernel on each machine, and the shares come from those samples. `monitoring.slow_request_threshold` was 25 ms.

## Where the time goes

| | A: 64 archive services | B: 8 services |
|---|---|---|
| Wave | About 650 GB | 75 GB |
| Limit: its bytes over the rate that the archive sustained at first | At most 63 s (10.3 GB/s for 15 s); 16 s at the target of 139 MB/s a node | At most 35 s (2.2 GB/s for 16 s, with 42% of its CPUs idle) |
| Duration | **It never ended.** 167 GB were uploaded in 30 s, 9 GB of them were kept, and nothing followed in 5 minutes. | **73 s** |
| Half of the machines; 90%; the last | Not reached | 49; 61; 73 s |
| CPUs: user; kernel; tunnel; withheld; idle, in % (B: up to the 90%) | 14; 5; 9; 14; 49 | 8; 4; 7; 12; 62 |
| Disk busy; sent by a node | 7%; 2.6 MB/s | 8%; 6.4 MB/s |
| The machines waited for | Sequence markers | The archive, which they left idle: after PUT timeouts it got 43%, then 35%, of its first rate. After 20 s, 39 GB were uploaded and 1.3 GB cut over. |
| Why the last eight were last | | Six had 17 to 38% of their CPU time withheld, and the other two had more bytes than the mean. |
| Recall p50; p99 | 9.0; 88 ms | 6.9; 54 ms, against 7.3; 53 before the wave |

**The machines mostly wait, so the coordination must change.** In run A, ten generators failed during their import with timeouts of 10 s, at about 20 MB/s a node ("bulk" queue).
Their restart made the wave begin a minute before the turns, so that run has no quiet period, and only 23 of its 24 generators reported. In its collapse, each service had 5,000 connections, most sent 6 MB/s although no
pack arrived, seven were CPU-bound, and each node used 0.4 cores. The commonest errors were failed marker writes, and "shard 0 has no reachable leader".

The same happens on 24 local nodes; see [the causes](#causes). With a single service, as with S3, those show discarded packs and a slow recovery, but no collapse.

## Single requests, in the wave of B

| ms | p50 | p99 | Plain TCP exchange, p50; p99 | Over 50 ms; the same for TCP |
|---|---|---|---|---|
| Recall | 6.9 | 54 | 3.3; 38 | 1.3%; 0.4% |
| Commit | 9.0 | 51 | 3.2; 40 | |
| Month-old file of 16 KiB | 7.0 | 66 | 3.1; 38 | 1.9%; 0.4% |
| 256 KiB | 11 | 76 | 5.2; 51 | 2.9%; 1.1% |
| 1 MiB | 22 | 172 | 11; 72 | **14%**; 2.6% |
| 167 kB through a new client | 47 | 319 | 4.6; 43 | **47%**; 0.6% |

The exchanges went to three of the machines, over busy connections. Of the 2,884 logged reads that took over 25 ms in a node, **82% mainly waited for the confirmation
of the leader,** and 17% for a disk or its holder. A tenth of the nodes had 47% of them. Leaders counted as slow, and passed a shard on, 337 times in six minutes.

## A zone hangs

After the wave of B, 100 nodes were stopped with SIGSTOP for 55 s, and then killed and restarted. No turn failed, but 590 other calls did; those that were printed were month-old reads.

| From 5 s after the stop | p50 | p99 | Over 1 s |
|---|---|---|---|
| Recall | 12 ms | **1.6 s** | 1.4% |
| Month-old file of 16 KiB | 21 ms | **27 s** | **27%** |

Recall p99 was 443 ms in the first 5 s and 96 ms in the next. The rebuild of the warm copies then began, and sent up to 12,000 GETs a second for 0.4 GB/s; locally, most of them were duplicates. The archive's CPUs
were then saturated. About a third of the month-old reads needed it, and could have taken 200 ms. `status` timed out once. Recalls were normal 5 s after the restart.

## More load

Run C followed B, while copies were still moving back.

| Turns/s | 5,000 (B) | 20,000 | 40,000 | 70,000 | 100,000 |
|---|---|---|---|---|---|
| Recall p50; p99, ms | 7.3; 53 | 7.9; 92 | 8.2; 90 | 23; 1,016 | 36; 590 |
| Failed or unsent turns | 0 | 0 | 0 | 123 | 832 |
| CPU time of the nodes for a turn, ms | 11, with the probes | 5.8 | 3.9 | 3.1 | 2.3 |
| Packets from nodes for a turn | 80 | | 28 | | 15 |
| Idle CPUs | 64% | | 36% | | 16% |

At 40,000 turns/s, a turn of 17 KB wrote 148 KB to the disks, and the nodes sent 79 KB. An idle node used 3% of a core.


## Causes

These were read from the code of acfe92bb, and confirmed on 24 local nodes with 16 or 8 services, each limited by a proxy.

| Symptom | Cause | Local measurement |
|---|---|---|
| The wave never ends | Each upload needs a marker on every service and a command of the control group. If one of them fails, the stored pack is discarded. All waiting nodes then try to advance the markers themselves, with new writer IDs, and leave keys that every later check lists. | One service takes no write for 25 s: 31 to 44% done after 120 s, against 17 s without the fault. 795 to 896 requests a pack, against 126. |
| It also collapses without a fault | If the last identity check of a node has failed or is 60 s old, each upload runs its own: two GETs, and two listings of all services. | After 65 idle seconds: 12 to 24% done, with 1,264 to 1,287 requests a pack |
| A failure adds work | No row names the service of a pack. A DELETE, a tombstone, a 404, a read over 500 ms and the liveness check of a PUT therefore go to all services. | Up to 14,543 connections |
| The archive stays idle after timeouts | A stall aborts the running PUTs after 5 s. The upload limit then doubles only every 10 s, and the engine backs off for up to 8 s. | 503 for 8 s on one service: done 20 to 25 s later, against 6 s |
| The rebuild takes the archive from clients | It counts as a promotion, so it is hedged, has no background limit and shares the slots of clients. It reads in the order of the keys, not pack by pack. | 20,715 attempts became 144,189 GETs, of which 92% were cancelled, each with its connection |
| Recalls wait for the archive | A warm read that falls back to the archive keeps its `calls` slots. | 652 slots used of 512; recall p99 of 1.9 to 2.1 s |
