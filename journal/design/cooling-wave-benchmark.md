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

BASELINE

## Twelve nodes, four services and two generators

PROOF

## Limits of the method

- The garbage of the turns rises and falls with compaction, by about 100 MB a node in the runs above. That is a quarter of a node's part in a wave of 1.8 GB, and a sixteenth in the default one.
- On 300 nodes, 5,000 turns/s fill a segment only every few minutes. Their uploads reach the steady state in the warmup, but their compaction hardly starts.
- The model of a node's live bytes assumes that the leader has the warm copy. After an outage or a rebalancing, only the sum of all nodes is right.
- A split during the wave moves a part of it to a shard that the generators do not know, and the old shard then never finishes.
- If the archive's p99 stays above 979 ms for ten minutes, as it might in a long import, the policy stops demoting to it.
- "Sending" has no share of the time of its own. The report has the bytes, and the CPU time of the kernel and of interrupts. The machines of the archive services are not sampled.
