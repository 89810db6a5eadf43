# Density: 50 million entries on a node

## Method

I considered writing rows straight into one index, which takes minutes. It would not have exercised Raft, the
placement loop or the migration engine, and the worst result came from their interplay. `tiermem-bench density`
therefore loads a real five-node cluster through the API. Names are random hexadecimal, the worst common case for
compression. Each group of 100 objects is one commit, which favors compression; an earlier measurement with one
commit for each object, and short names, gave 75 B.

The large run used five 4-vCPU VMs on a shared host, with the code that added the benchmark and without shard splits. It ran once.
[The manual](../../docs/reference/scaling.md#density) has the table. The import took 12 minutes, at 68,000 objects/s.

## What met its target

The index has 81 B an entry, so I did not intern boot IDs or group keys. Resident memory was 1.0 GiB at 17 million
entries and 1.2 GiB at 50 million, with peaks of 1.5-1.6 GiB. A restarted node has 344 MiB.

## What is uncertain

- The recall ratio of 1.49 is at its limit. The network of the VMs puts 5 ms under both sizes, which lowers the
  ratio. Background work had not ended at 50 million, which raises it.
- I meant to limit each node to 2 GiB with its page cache, and found afterwards that the limit had not been in force.
  A recall that misses the page cache reads index blocks with a blocking call on a runtime thread. That is not measured.
- A node still used 55% of a core 200 s after the import. Tables were being rewritten during that time; I did not
  separate compaction from the first evaluation of 100,000 groups. The steady CPU time of the placement loop at this
  size is not measured.

## The wave slows recalls

The wave began at 10,000 objects/s for each node and fell to under 3,000. Median recall latency rose from 33 to 66 ms.
Five minutes after the measurement, two Raft groups had no leader and 730,000 group migrations had been abandoned.

The shard row keeps a cursor into the due-time index, above its tombstones, and each relocation advances it. The cursor
held only a time. The benchmark stops the aging clock, so all groups of the wave have the same due time, and each
relocation scanned the tombstones of all groups that had already moved, in the event loop. An import with one
`last_access_time` does the same in production. The cursor now includes the group. I found this by reading the code,
not from a profile.

**That fix does not explain the latency.** With 4 million entries and all five nodes on one 8-vCPU VM, one run each:

| | Wave, objects/s a node | Recall p99 in the wave | Recall p99 before it |
|---|---|---|---|
| Before | 5,855 | 68-107 ms | 1.8-3.7 ms |
| After, with other changes of the same half hour | 5,843 | 85-131 ms | 2.5-9.7 ms |

At that size a shard has 1,200 groups in the wave, not 15,000, so the scan was short anyway. Whether it caused the decay
and the lost leaders at 50 million is untested. The wave runs at seven times the required rate and is CPU work, which
the scheduler, counting bytes, may undercharge. That is a guess. A profile of a smaller wave supports it: the eight CPUs
were 80-85% busy, with compaction and row lookups in front and no symbol above 5%.

The same two runs gave p99 ratios of 0.44 and 2.48
against 200,000 entries, so 2 s windows on a shared host say nothing about the ratio. Without load, a killed node was
serving again after 0.5-0.6 s, and an idle one used 4% of a core at both sizes.

The restart at 50 million was measured during those stalls: the node listened after 0.6 s with an empty page cache, its first replica
was active after 5.3 s, and its last after 10.5 s.

## The second run

To see what a restart spends its time on, I killed nodes with 12 million entries on one 8-vCPU VM, and dropped the page cache. At rest, all replicas were active
after 0.65 s. In the wave, which was not paced yet, that took 4.4 s, and the profile was that of applying entries: Bloom filters, row lookups and
row writes. So the time is the replay of the log since the last flush, and follows the rate of changes and not the size of the index. I changed nothing in the restart.
`9bc6290` budgets the index changes of a wave, and the second full run, which includes it, restarted in 2.0 to 2.3 s, although a large index is now flushed only every 15 s.
A restart during an import at full speed is not measured.

The 55% of a core after the first import was most likely index compaction: this time that thread ran at 90% for about four minutes after the import, while
the thread of the placement loop stayed under 1%. The benchmark waits for only 200 s, so its own idle figure was 82%.

The wave ran at 1,780 objects/s on each node before the restarts and at over 2,000 after them. From 175 to 265 s it ran at about 240. The slowdown began before the second kill. I suspect that the
scheduler yielded to the segment checks or to the recalls of a node with a cold page cache, but I noticed it only afterwards. Two Raft groups ended in term 16 and the others in term 2 or 4,
so two had more elections than three kills explain. I did not find out when.
