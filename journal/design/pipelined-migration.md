# Pipelined read-backs, large groups and promotions

## Problem

A node must demote 139 MB/s of scattered warm files, move a large group at that rate, and promote as much. [On 60 machines](sixty-machines.md), a cooling wave migrated about 45 MB/s a node,
with 172,000 GETs of 0.41 MB and 110,000 identity checks. A group of 1 GB moved at 29 MB/s, and promotions became slower as their demand rose.

## Causes

| Symptom | Cause |
|---|---|
| Small GETs, and a check for every second one | An attempt took 512 groups, and read them back in chunks of 16 MiB in **key order**. A chunk had a few files of each of about 15 packs, and checked each of their services twice: 3,750 chunks x 15 x 2 is 112,000. |
| The rate of read-backs | A chunk held `upload_memory` (96 MiB) until its slowest GET and the check after it had ended. A service had 32 connections, which carry about 300 GETs a second. |
| A large group | Each step of 48 MiB waited for its marker, up to 2 s, before the next one began. |
| Promotions | Under load the scheduler admits one chunk at a time. The promotions, the background segment writer and the reads for peers ran on the request thread, so each chunk held that turn for two passes of its queue. |

## Decisions

| Decision | Reason | Rejected |
|---|---|---|
| Jobs run in the order of their packs, in attempts of 16 MiB. | The files of a pack share GETs and two checks. `BeginMigration` writes 100 rows instead of 512 in one poll. | The order of services: an attempt would need only two checks, but all its connections would go to one service. |
| Each pack has a check beside its GETs and one after them. The packs of a node share those. | The time between the checks stays that of at most 16 MiB. A service gets one check of a node at a time. | One check a second for each service: with 64 services, each pack is on another one, so it saves nothing, and it lengthens that time. |
| A GET spans the shortest gaps, up to a fifth of the payload bytes, and all gaps of up to 32 KiB. | That bounds the download at 1.2 bytes for each freed one, except for payloads so small that the requests cost more. | A fixed gap: 1 MiB downloads up to 1.9 bytes, and 32 KiB needs nearly one GET for each file. |
| The checksums are computed from the response as it arrives. | There is no buffer, no copy and no page fault, and the read-back needs no memory permit. | |
| The GETs follow `scheduler.rate`, with their own budget. | Evenly spaced GETs keep the bytes in flight at the rate times the latency, whatever that is. | |
| The background thread has its own HTTP connections. | A connection stays on the thread that has opened it. With one pool, a read-back could run on the request thread, and the read of a client behind a migration. | |
| The next step of a large group starts once the transfers of the previous one have. Up to ten wait for their markers. | Each step is staged when it ends, so a new leader keeps the finished ones. | Steps of 1 GB: a change of leader would discard all of one, and a holder keeps an uncommitted copy only briefly. |

**Tried and removed:** a read-back waits for a marker after the latest PUT of its shard to that service. A pack with a row already has its marker, so I let it wait only for one after the start of the term.
`group_keeps_its_local_copies_if_its_service_refuses_the_marker` requires the stricter rule, which stays. It costs up to 2 s of latency, so a shard runs 24 such attempts.

## Measurements

**Each figure is one run,** on a machine whose other cores were saturated, with builds without LTO and without hole punching. No answer was wrong.

**Waves.** Five nodes had two cores and the whole `scheduler.rate` each, on a tmpfs, without TLS. Four services answered in 100 ms. The rate is that of a node in the middle seconds of a wave of 0.7 to 1 GB a node.
The first 1.5 s and the last second are slower, so the mean of so short a wave is 90 to 130 MB/s. At 30%, compaction freed only 34 to 39 MB/s of the slowest node.

| Build | Share that cools; turns/s | MB/s | Downloaded for each freed byte | GETs/s | Recall p99 over the quiet one | Commit p99 |
|---|---|---|---|---|---|---|
| Before | 30%; 1,000 | 124 to 170 | 1.26 | 500 to 610 | 3.5 | 3.8 |
| Read-backs by pack | 30%; 1,000 | 150 to 179 | 1.15 | 410 to 500 | 2.6 | 2.0 |
| With larger entries, smaller batches of followers and the cached backlog | 90%; 500 | 204 to 211 | 1.05 | 140 | 3.0 | 2.6 |
| The same, with one service | 30%; 500 | 176 to 180 | 1.49; 1.15 for each demoted byte, because compaction had freed only 77% | 385 to 436 | 2.3 | 2.3 |

With four services and idle cores, the old code already reached the rate, and its checks were as few, because a service gets one at a time. The checks of many services are covered only by
`scattered_files_share_their_gets_and_checks`: 61 GETs and 13 checks for 128 of 400 files in 6 packs.

The download takes about 5% of the background thread. Over half of it scans the index: each group is scanned for its job, its copies and its cutover, and as often for its compaction.

**A group of 1 GB** is uploaded in 6 s, its last marker included, at 200 to 255 MB/s in between. Two such groups of one shard ran one after the other, at 154 MB/s in all. The earlier limit was about 55 MB/s.

**Promotions** of groups of 166 kB, on five nodes that share six cores and one `scheduler.rate`, with 9 MB of DRAM each:

| Groups/s (MB/s) | MB/s before | On the background thread | Downloaded for each byte: before; then |
|---|---|---|---|
| 833 (139) | 82 | 86 | 1.25; 1.20 |
| 1,666 (277) | 39 | 63 | 1.94; 2.07 |

**That misses 139 MB/s.** I had taken the request thread for the whole cause. But some task still waited for the scheduler 91% of the time, and some read of NVMe was running 89% of the time: the loads of touched groups into DRAM.
They had the rank of promotions, and up to eight of each shard shared the queue with the one background writer. A promotion that is late is downloaded twice, because the next read has fetched its file.

With 1 GB of DRAM, where few groups need a load, the same build promoted 130 and 87 MB/s, and downloaded 1.03 and 1.13 bytes for each. So those loads now rank below promotions. **That change itself was not timed.**
At 1,666 groups/s the cores are 90% busy, mostly with the requests of the users, and the rate still falls.

## What the slowest recalls wait for

**The ratio of 1.2 is missed.** These are shares of the time of one request thread during 3 s of a wave, from `perf record -e sched:sched_switch -e sched:sched_wakeup -e cpu-clock`. The runs differ in their load.

| The request thread | Read-backs by pack; 1,000 turns/s | 32 changes an entry; 500 | All changes; 500 |
|---|---|---|---|
| Runs for over 2 ms without sleeping | 4.6% | 3.3% | 2.3% |
| Waits over 2 ms for a core, behind the background or the apply thread | 2.0% | 1.8%, with `SCHED_BATCH` | 2.5% |
| The same behind a blocking thread, which counted the backlog for the status | 1.2% | 1.1% | 0.1% |

- The largest symbol in the long runs is `RowTable::write`, where a follower stores a batch. A batch had up to 32 entries, and now ends at 8 KiB.
- The status counted up to 65,536 due groups for each call. It now does so once in 10 s of a pass, and subtracts the jobs that end.
- **A lower priority for the background, apply and index threads is not kept.** In one run, with `SCHED_BATCH` and a slice of 20 ms on four of five nodes, their request threads waited 50 to 70 ms a second for a core, against 83 ms on the fifth.
  With it on all nodes, another run had the worst ratio of all, 4.1. The cores were 40% idle meanwhile, so the kernel may have skipped its search for an idle core on this saturated machine. Measure it on separate machines.

## Cost on 300 nodes

A node sends one GET for about every second file and two checks for each pack, all to the service of that pack, and nothing to the control group beyond the markers of its uploads. It has four connections to a service for each
of its packs in flight there, at most 128, and 256 in all. A failed check cancels the GETs of its pack, and plans no upload. A failed GET ends the read-back of its pack, whose payloads are uploaded again, as before.
A stalled attempt starts no further step, so it stores at most ten, 480 MiB. A change of leader abandons at most 24 attempts of 16 MiB.
