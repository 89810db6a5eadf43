# Commits on a nearly full NVMe tier

## The problem

`turn --groups 6000 --rate 700 --duration 200s` with `nvme.capacity = "1 GiB"` grows by only 3 MB/s, and the archive takes 200.
Yet three runs on quiet 8-vCPU VMs refused 0, 181 and 1,257 commits, and one on a busy machine 1,244.

The status, sampled every 5 s, showed why. From second 50 on, live data stayed at exactly 64% of the tier, while segments filled
83 to 99%. Relief uploaded just the excess each second, coldest groups first. That left a few holes in many dense segments. A
nearly full holder compacted every segment with 8% of garbage, so compaction copied 40 to 250 KiB a turn, for commits of 50 KiB.

## The steps

Most steps were not measured alone. Counts are from a busy machine unless VMs are named.

| Step | Reason | Evidence |
|---|---|---|
| Upload all fresh payloads at once | The segments of surplus copies then empty without compaction. An upload misses no latency target. | With the next row, compaction fell to 1 to 28 KiB a turn. In the simulation it copies 26% of the committed bytes instead of 130%. |
| Compact only the missing space, and wait for segments that are still losing payloads | A dense segment frees little, and takes the disk time of the sparse ones. | |
| Evict by one time cutoff for each shard, also within active groups | Data of one age shares segments. Samples of 4,096 groups each gave up a share, however recently they were used. | The simulation grows active groups to 125% of the tier, and no commit waits 500 ms. |
| A commit waits up to 8 s | A segment is deleted 4 s after its last write at the earliest. | A burst of 1.5 times the tier was refused at its 34th commit, and now completes. |
| Raise the background rate as space runs out | Congestion control had cut it to 3.4 MB/s on a node whose commits wrote about 9 MB/s. | Without it, a long run was 98 to 100% full for most of the time after second 770. With it and two later fixes, 860 s had no error, and no sample above 95%. |
| Probation | See below. | The simulated scan evicted 26 of 54 month-old files, and now none. |

## Scans

A promoted group was the most recently used and had a residency, so the next growth evicted other tenants' month-old files. Each shard
also counted only its own running promotions.

| Option | Why not, or why |
|---|---|
| A share of the tier for each tenant | It needs counts across shards, and does not protect the users of one tenant from each other. |
| No promotion by one touch above 50% | Growth still evicts the wrong data, only later. |
| **Data that one touch has promoted is evicted first** | It needs one mark in the group or payload row. |

The order alone is not enough, because the scan and the victims may be in different shards. Leaders share only the utilization, so
probation is evicted from 75% and other data from 80%. I expected that gap to suffice. In the simulation, 6 month-old files were
still evicted, so other data now also waits for 8 s unless the tier is critical.

## Results on 8-vCPU VMs

| Three runs each | Before | After |
|---|---|---|
| Refused commits | 0, 181, 1,257 | 0, 0, 0 |
| Device writes for each turn | 197 to 200 KiB | 178 to 184 KiB |
| Commit p99 | 21 to 35 ms | 15 to 21 ms |
| Month-old files that `cold-scan --groups 1000` evicts | 1,167 in one run | 296 to 452 in four |

**The target of 100 KiB is missed.** Before commits carried their payloads, the servers wrote 74 to 116 KiB a turn in the windows of
the first 200 s, against a mean of 178 before these steps. One-round commits then added five log copies, or about 83 KiB.
`write_bytes` of the processes now reports 451 to 474 KiB, which is an artifact: the log thread of one node wrote 5.4 GB and was
charged 20 GB.

**`cold-scan` still evicts month-old files, already before its scan.** Month-old p99 was over 120 ms in the first quiet period. The
setup imports the cold history at full speed. The likely cause is that relief counts one future warm copy for each fresh payload,
although those of a backfill go cold. The earlier relief showed no such eviction in its one run.

The run of 2,000 s has not been completed.

## Wrong guesses

- Waiting commits first retried through the batch of small commits. All waiters formed one write of 1.2 MB that did not fit, although
  each alone did, and were refused. They now retry singly.
- A device that returns `ENOSPC` while it reports free space made a commit retry for all 8 s. A commit now gives up after 300 ms if
  the holders keep reporting ample space.
- Ranks first kept 7 bits of the idle time. Groups that were minutes apart then had one rank after a day, and the wrong one was evicted.
- With uploads before evictions, the long run evicted 20 to 130 MiB at a time instead of a tenth of the tier, probably because one
  shard ended the excess while the others were uploading. Evictions now come first, and the first large one took 398 MiB.

## The benchmark

The kernels at hand had no netem. The network cases therefore route the TCP ports of one process through the TUN device of
`delay`, and all other traffic stays on loopback. The neighbor runs on its own threads at the lowest priority, so that its tasks do not
queue before the victim's. On the build before slow-node eviction, `slow-disk` took recall p99 from 18 to 333 ms.

The untested fix for evictions during a backfill: in `relief/node_space.rs`, take `warm_bytes` without `fresh_bytes` for the utilization
after uploads, since the payloads of a backfill go cold and not warm. Its scenario fills 65% of the tier with month-old files, imports half a
tier of year-old files without pauses, and expects no cold month-old file.
