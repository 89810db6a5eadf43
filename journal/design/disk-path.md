# The disk path: batching, padding and asynchronous I/O

At 300 turns/s a turn made ten `fdatasync` calls, and each segment request went to a blocking thread and back.
At 2,000 turns/s, fsync pacing added up to 3 ms to both rounds of a commit. A prototype had shown that overwriting
allocated blocks is much cheaper than appending, but its pool of prewritten files ran out within seconds.

Kept:

- **No pacing.** Behind a foreground batch of less than 256 KiB, requests wait for its completion and share the next sync.
- **Padding.** A foreground batch of up to 64 KiB that extends its file is followed by up to 512 KiB of zeros, in the
  same write. The next batches overwrite them. There is no pool, and large batches pay nothing.
- **Linux AIO** for reads and overwrites of up to 128 KiB, submitted by the calling task with `RWF_NOWAIT`.
  Overwrites have since returned to threads ([DISK-15](../bugs/disk-15-frozen-file-system.md)).

The median commit at 2,000 turns/s halves. **At that load a turn costs 18% more CPU time and writes 74% more bytes
to the device**, because pacing did share syncs. CPU time falls by 11% at 300 turns/s and at saturation.

## One durable write

Idle 4-vCPU VMs, ext4 without a journal, paced writes of 16 KiB. Whole-machine figures for each write, which include
55 us and 2.5 context switches of the harness.

| Method | CPU us on three VMs | Context switches |
|---|---|---|
| Append and `fdatasync` on a thread | 400, 344, 657 | 15 |
| Overwrite and `fdatasync` on a thread | 309, 252, 545 | 12.3 |
| Overwrite with `RWF_DSYNC` on a thread | 264, 249, 485 | 12.2 |
| Padding of 512 KiB, `RWF_DSYNC` on a thread | 309, 333, 455 | 12.5 |
| Overwrite with AIO | 225, 259, 277 | 10.1 |
| Padding and AIO | 197, 207, 185 | 9.3 |
| 600 buffered bytes into fallocated space, as the Raft log does | 309, 331, 271 | 13.1 |
| The same into written space | 265, 290, 387 | 12.2 |

## Each step by itself

Commit 3208657 has the switches, in `DISK_SWITCHES`. The command is `tiermem-bench turn --groups 2000 --warmup 1s
--duration 4s --rate RATE`, with five nodes on 8 vCPUs and one disk of an idle VM (ext4 without a journal). Figures are
medians of three alternating runs, for one turn; CPU time is that of the whole machine.

| 2,000 turns/s | CPU us | Context switches | Device KiB | Recall p99 ms | Commit p50, p99 ms |
|---|---|---|---|---|---|
| Before | 2,226 | 58 | 83 | 2.8 | 7.8, 11.4 |
| No pacing (`nopace`) | 2,808 | 78 | 109 | 4.1 | 6.2, 12.4 |
| And one batch in flight (`serial`) | 2,776 | 74 | 105 | 3.6 | 5.3, 9.9 |
| And padding (`pad`) | 2,653 | 75 | 146 | 3.1 | 4.0, 8.4 |
| And AIO (`aio`); **kept** | 2,586 | 56 | 147 | 2.8 | 3.7, 7.3 |
| io_uring instead of AIO (`uring`) | 2,676 | 54 | 146 | 2.6 | 4.0, 7.3 |
| Kept, with zeroed log files (`logzero`) | 2,624 | 52 | 148 | 2.6 | 3.7, 8.2 |
| Kept, without huge pages (`nothp`) | 2,632 | 52 | 146 | 3.0 | 4.2, 8.5 |

| 300 turns/s | CPU us (range) | Context switches | Device KiB | Recall p99 ms | Commit p50, p99 ms |
|---|---|---|---|---|---|
| Before | 4,914 (4,897 to 5,084) | 172 | 147 | 1.7 | 2.6, 4.8 |
| Padding | 4,971 (4,373 to 5,290) | 159 | 188 | 1.8 | 2.5, 4.5 |
| Padding and AIO | 4,589 (4,516 to 5,081) | 120 | 187 | 1.7 | 2.4, 5.4 |
| Padding and io_uring | 4,560 (4,243 to 5,143) | 126 | 189 | 1.8 | 2.6, 5.0 |
| Zeroed log files | 4,739 (4,231 to 5,709) | 170 | 148 | 1.8 | 2.7, 4.5 |
| No sync marker (`nomarker`) | 4,832 (4,371 to 4,925) | 171 | 146 | 1.8 | 2.6, 4.7 |
| No huge pages | 5,247 (4,600 to 5,681) | 172 | 149 | 1.7 | 2.7, 4.7 |

At 300 turns/s all CPU ranges overlap; only the context switches separate the variants.

## Before and after

Commit 6faefca, without switches and with `nopace,serial,pad,aio`, on another VM. The journal rows use ext4 with a
journal on a loop device, whose syncs are slow.

| Load | Turns/s | CPU us | Device KiB | Recall p99 ms | Commit p50 ms | Commit p99 ms |
|---|---|---|---|---|---|---|
| 300 turns/s | | 5,648, 5,029 | 150, 190 | 2.2, 2.0 | 3.0, 2.7 | 5.1, 4.7 |
| 2,000 turns/s | | 2,232, 2,635 | 85, 148 | 3.0, 2.9 | 7.8, 3.8 | 11.6, 7.2 |
| 6,000 turns/s | | 1,026, 1,100 | 60, 108 | 6.2, 6.1 | 12.0, 8.4 | 20, 17 |
| 256 clients | 11,122, 10,910 | 585, 588 | 57, 84 | 14, 12 | 18, 18 | 29, 32 |
| 1,024 clients, 10,000 groups, 10 s | 12,998, 15,884 | 462, 412 | 56, 68 | 99, 54 | 38, 43 | 161, 141 |
| Journal, 300 turns/s | | 6,436, 4,736 | 174, 179 | 2.0, 1.7 | 5.6, 3.2 | 10.0, 8.2 |
| Journal, 2,000 turns/s | | 2,301, 2,281 | 90, 131 | 2.9, 2.8 | 10.8, 10.6 | 21, 21 |

The peak was higher in each of the three pairs, but its ranges overlap (12,355 to 15,330, and 13,856 to 16,166).
With a journal and without AIO, a turn cost 5,385 and 2,466 us.

For reads alone I set `dram.capacity` to 8 MiB. At saturation AIO gave 13,750 turns/s at 525 us, and threads 12,962 at
559 us. At 2,000 turns/s there was no difference.

## Not kept

- **io_uring** is no faster here, and the default seccomp profiles of container runtimes forbid it, while they allow AIO.
  AIO takes four system calls, which `disk/aio.rs` makes directly. Where it is unavailable, requests take the blocking
  path that appends and large requests need anyway.
- **Disabling huge pages.** A profile had shown page faults of 2 to 17 ms, so I expected a lower p99. It did not fall
  at either rate. These runs say nothing about p99.9, or about a VM that returns free memory to its host.
- **Zeroed log files, and omitting the sync marker,** are within the noise. The engine also reuses its files after 128 MiB.
- **Pacing only above 4,000 writes a second** (`latepace`) gave 15,935 turns/s, against 16,367 without pacing and 15,466 before.

## Rules and limits

- No batch starts while a padded one is in flight: the zeros could reach the device later and erase it.
- Padding never exceeds the earlier batches of its segment, the segment size, or 1/64 of the available space. It counts
  as used space until the segment is closed. Recovery already ignored such a tail, because reused files have one.
- `RWF_DSYNC` syncs only its own range. That suffices, since every batch syncs itself and acknowledgments are in file order.
- An AIO write cannot tell a failed write from a failed sync, so every error but `EAGAIN` stops the node.
- Some kernels update the modification time of an ext4 file inside the submission, despite `RWF_NOWAIT`, and may wait
  for the journal there. The journal rows show no effect on recall p99. XFS and older kernels were not measured.
- The sizes 64, 128, 256 and 512 KiB were not tuned. A lower limit for padded batches would save bandwidth at 6,000 turns/s.
- The Raft log still has its own thread and one `fdatasync` for each batch on five voters. Fewer syncs must now come
  from the protocol.
