# Questions for separate machines

On one machine, all nodes share one disk and one kernel, and a round trip takes 80 us. That leaves these questions open for the commit with attached payloads.
Five nodes are the smallest cluster; the archive and the load generator need one machine each.

1. With a real round trip, how long do recalls and commits take beside a plain TCP exchange? The commit took 3.5 times as long, and the target is 2.7.
2. Does a new client's first read, with TLS, take under 50 ms? It took 107 ms.
3. Is a wave felt on disks that are capped each by itself, and that the turns load to half?
4. Does the loss of power on all machines at once, with open connections, lose an acknowledged commit?

## First run

Five 4-vCPU AMD EPYC VMs with TLS, on a tunneled network with a round trip of 2 ms. The build had the attached payloads, no LTO, and none of the later changes to the wave. Each figure is from one run.
The command was `wave --wave-size 4GB --wave-percent 100 --groups 10000 --rate 665 --probes 600`. The turns wrote 20 MiB/s on a node, so each disk was capped at 42 MiB/s in each direction.

| Quiet period | tiermem, ms | TCP exchange, ms | Ratio | Target |
|---|---|---|---|---|
| Recall p50; p99 | 6.2; 27 | 2.9; 14 | 2.2; 1.9 | 1.7 |
| Commit p50 | 8.3 | 2.7 | 3.1 | 2.7 |
| Month-old p99 of 16 KiB; 256 KiB; 1 MiB | 21; 24; 44 | 13; 20; 31 | 1.65; 1.17; 1.43 | 1.7; 1.5; 1.3 |
| A new client's first read, p50; p99 | 30; 67 | 4.9; 15 | | 50 ms |

A recall needs two round trips, one of the client and one to confirm the leader, so only a lease could bring its median to 1.7.

In the wave, recall p99 doubled to 50 ms, and commit p99 stayed at 26 ms. Each node demoted 19 MB/s, which is 42% of the cap. The scheduler's floor assumes an NVMe disk, so it did not limit anything.
Four nodes reported themselves as slow at some time. Every pack was read back. No request failed.

Then all five nodes lost their power four times within 95 s, beside `record` and 1,000 turns/s. The history was valid, no turn failed, and the final read was complete. Requests resumed 3.9 to 5.6 s after
each loss, of which the nodes were off for 2 s. `scale` counted 943 errors; the ten that it printed were TCP exchanges with the stopped machines.

## Questions for thirty machines

Thirty local processes serve a few hundred turns a second, and share one disk and one loopback interface. One machine therefore cannot answer these:

5. Does the loss of one of three zones at 5,000 turns/s cost no turn, with a recall p99 under 50 ms from 2 s on?
6. Does each machine demote 139 MB/s in a wave?
7. Does the repair of one machine reach 500 MB/s?
8. Does the first month-old read of a new client take under 50 ms?

The targets name about 30 nodes: at 133 turns/s for each, fewer are not meant to serve that rate, and the rate of a repair grows with the nodes.

[The manual](../../docs/reference/scaling.md#thirty-machines) has the figures, from commit 15c30631.

5. Yes. Recall p99 was 705 ms in the second of the loss, 76 ms in the next, and 22 ms over the rest of the outage.
6. At its full rate, yes: 171 MB/s, against 102 MB/s before. A wave of 2 GB for each node is too short for its mean to say much: the step of the clock took 3 s, and the last sixth of the bytes 10 s.
7. No. Fresh copies reach 970 MB/s. The rebuild of warm copies stays at about 300 MB/s, probably because a node holds those of only two shards. I did not verify that.
8. No: 43 ms at the median and 127 ms at p99 before the wave, where five nodes had 30 and 67 ms. A client with 30 endpoints makes 16 TLS handshakes at once. On 30 local nodes of a busy machine,
   two pairs of runs had medians of 20 and 41 ms with 30 endpoints, and of 9 and 19 ms with three. Probing fewer seeds at first is the next thing to try.

Two of the four missed, so 300 machines were not started.
