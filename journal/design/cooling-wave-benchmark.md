# The benchmark of a cooling wave, and the table of where the time goes

## Problem

`wave` measured the easy case. Its files lay together, so their segments died whole. Its turns were never uploaded, because the aging clock stood still. And its gate counted migrated bytes for the
sum of five nodes. Separate scripts showed that acfe92bb frees scattered files at about 33 MB/s, and that its uploads cannot follow more than 1,700 turns/s.

The first run on 300 machines also showed four faults of `scale`. Ten generators ended at a timeout of their import. The wave began before the turns, because the import outlasted the step of the clock.
One generator never reported. And the table of the run came from scripts, with the waits guessed from logs.

## Decisions

| Question | Chosen | Rejected, by reasoning unless it has figures |
|---|---|---|
| What makes the files due? | The clock stands still during the import, and starts with the turns. Each file is imported that much short of `recall_window`. | A step of the clock makes the last 30 s of all turns due in one burst. A shorter `recall_window` makes each leader scan all groups, which a real wave does not. Idle times from the wall clock need the duration of the import in advance. |
| What is interleaved? | Groups of one file, in random order. | With ten files a group, holes and read-backs would be ten times as large. |
| Do reads hit the wave? | One extra group of 16 KiB for each 200 files is read during the wave, and reported separately. | The old 2% of the recalls would have kept most groups from cooling, and made the archive's latency the recall p99. |
| What is freed? | The dropped copies, minus the growth of the garbage. Garbage is `st_blocks` of the segments minus the live copies. | The catalog of a node need not know of a hole. The plain decrease of the allocation includes the growth by the turns, 9 MB/s at 2,000 turns/s. |
| When is a node done? | At 99% migrated and 75% freed. | Compaction may keep 8% of the 70% that stay, which is a fifth of the wave. `cost_ratio` judges the remainder. |
| What is the part of a node? | The shards that it leads at the start. Generators compute the bytes of each shard from the routing. | The final increase of the cold bytes is unknown if the wave does not end. The figures of a node's own leaderships jump with each transfer. |
| How do counters reach the report? | `GetNodeStatus` with `includes_counters`, once a second. Each generator samples its share of the nodes. | `/metrics` has no figures of single shards, so it would need a second call. The cluster status makes one node call all others, and timed out in the outage. |
| How are the waits of migrations counted? | All tasks of the led shards run in one `StageTimes` of their node. It counts the time with at least one waiter. | A sum over the waiters grows with the length of a queue, and hides the stage that the queue waits for. |

The upload wave keeps its stopped clock and its unuploaded turns: its files must be younger than `upload_delay`, which excludes a delay of 30 s. Its gate for a node counts uploaded bytes, because no counter
says which followers have the fresh copies.

## Cost on 300 nodes

Each node answers one status a second, whatever fails: a call that times out after 3 s is not repeated sooner. It reads five files of `/proc`, and calls `stat` for each segment, about 100 for 7 GB.
The cluster status is taken at most every 4.7 s. The control group gets one policy change and one change of the time scale from each generator, and one more at the start. A request costs three
or four more atomic additions. None of this was timed.

## Baseline of acfe92bb

The release build of acfe92bb ran on 8 vCPUs, driven by a development build of the benchmark. The five nodes and the archive shared one ext4 on a loop device in memory, capped at 1,900 MB/s of reads and 1,150 MB/s
of writes. That disk has no flash latency. Other cores of the machine were saturated. Each column is **one run,** without an error or a wrong answer.

```sh
tiermem-bench wave --tiermem-binary OLD --wave-size 1.8GB --groups 5000 --rate RATE --warmup 45 --quiet 20 --reclamation-timeout 85
```

| Figure | 800 turns/s | 1,500 turns/s | Target |
|---|---|---|---|
| Duration; the limit is 13 s | 78 s | Not done after 173 s | |
| Nodes have migrated: half; the last | 9.5; 15 s | 13.5; 69 s | |
| Nodes have freed: half; the last | 64; 78 s | Never | |
| Freed MB/s: all nodes; the slowest | 22; 3.5 | Below 0 | 139; 27.8 |
| Bytes for each freed one: written; compacted; downloaded | 1.4; 1.5; 1.6 | | 0.3; 0; 1.3 |
| Uploaded over kept bytes: in the wave; before it | 1.15; 1.13 | 1.12; 1.15 | |
| Recall p99 in ms: quiet; wave; quiet | 3.9; 4.5; 3.5 | 6.2; 5.7; 8.3 | |
| Ratio of recall p99; in the worst 10 s; of commit p99 | 1.30; 2.13; 1.30 | 0.91; 1.10; 0.91 | 1.2; 1.5; 1.5 |
| `cost_ratio` | 1.23 | 2.08 | 1.15 |
| Garbage in GB: before the wave; at the end | 1.8; 1.8 | 3.8; 9.6 | |

- **At 1,500 turns/s, acfe92bb has no steady state.** Its uploads keep up, with `fresh_ratios` of 1.1 to 1.2, but its garbage grows by about 100 MB/s in the quiet period. The scheduler is then saturated with and without
  the wave, so the ratios below 1 mean nothing. That is why the ratios count only with the gates, and why the report has the growth of the garbage.
- The scripts measured 33 MB/s, 2.2 written bytes and a recall ratio of 1.6 to 1.9. Their turns were not uploaded. Here the compaction of the turns runs in the quiet period too, and the wave displaces a part of it,
  so the traffic above the quiet rate is lower than that of the wave itself. The ratio covers all 78 s, and not only the migration.
- An earlier run at 800 turns/s, with a warmup of 60 s, had migrated after 11 s, and was stopped 138 s later with a node not yet done. So the duration varies by a factor of two at this size.
- The default size of 8.34 GB, and `--nodes-per-disk 1`, were not run.

## Twelve nodes, four services and two generators

The first run had TLS and three zones, on cores that compilers had saturated, so only its mechanics count. Four nodes were stopped for 18 s and restarted, and one generator got SIGTERM in its final read.
Both generators reported, all 12 nodes were sampled, and the report found the outage and named a stopped node as the last one. The wave started on time after an import of 66 s, and migrated completely, but it freed no space.
A test in `crates/tiermem/tests/benchmarks.rs` pauses all nodes during an import.

The second run had the same faults, 14 idle cores, a tmpfs, and a development build with the limiter and the service IDs, but with the old markers. No call failed, and no answer was wrong.

```sh
tiermem-bench scale --slice $I/2 --groups 2400 --rate 300 --duration 120s --window 2s --upload-delay 10s --wave-size 3GB --wave-percent 40 --probes 200 ...
```

| Figure | Measured |
|---|---|
| `archive-rate`, of four services that were capped at 150 MB/s each | 599 MB/s of PUTs, and 594 of GETs |
| Import | 8.2 GB at 59 MB/s a node, without a timeout |
| Duration; limit | 16 s; 5.0 s, by the archive |
| Half; 90%; the last node had migrated | 9; 9; 9 s |
| The same for the freed space | 10; 11; 16 s |
| Some migration of a node waited for | GETs 66% of the time, their limiter 45%, memory and bytes of read-backs 37%, the scheduler 29%, NVMe 22% |
| Downloaded bytes for each freed one | 1.55 |
| Recall p99: quiet; wave; the TCP exchange then | 3.4; 8.7; 0.8 and 3.5 ms |
| Outage: recall p99; recalls over 50 ms | 160 ms; 4.4% |

- With 8 requests on each of two machines, on the saturated cores, `archive-rate` had found only 70 to 84% of the configured rate.
- In the outage, 92% of the time of reads was spent on the archive. The short upload delay leaves idle groups of the turns with one copy, so the manual's full-size run hangs its zone after the upload wave.
- The garbage was 2.35 GB before this wave, and 1.59 GB later. That is probably the unwritten part of reused segment files, which counts as allocated. It flatters the freed space of so small a wave by up to a quarter.

## Limits of the method

- The garbage of the turns rises and falls with compaction, by about 100 MB a node in the runs above. That is a quarter of a node's part in a wave of 1.8 GB, and a sixteenth in the default one.
- On 300 nodes, 5,000 turns/s fill a segment only every few minutes. Their uploads reach the steady state in the warmup, but their compaction hardly starts.
- The model of a node's live bytes assumes that the leader has the warm copy. After an outage or a rebalancing, only the sum of all nodes is right.
- A split during the wave moves a part of it to a shard that the generators do not know, and the old shard then never finishes.
- If the archive's p99 stays above 979 ms for ten minutes, as it might in a long import, the policy stops demoting to it.
- "Sending" has no share of the time of its own. The report has the bytes, and the CPU time of the kernel and of interrupts. The machines of the archive services are not sampled.
