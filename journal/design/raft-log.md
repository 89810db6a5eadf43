# An own Raft log

## Problem

raft-engine [could not run in the simulation](simulated-raft-log.md), and its wrapper parses the text of panics. Each write passed a task
and a thread, and only one was in flight. It appended to preallocated files, so most syncs also wrote metadata. Its rewrites and
deletions bypassed the I/O scheduler, and an erasure blocked all writes.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who writes | `append` encodes a batch under a mutex. The first caller of `sync` seals the frame and submits it. The log owns the future, and every waiter polls it. | A log for each event loop: more syncs and more padding. |
| Group commit | Two writes may be in flight, and later batches share the next frame. So frames grow with the load and with the latency of the disk. | A timer. Its resolution is 1 ms. |
| Small frames | A frame continues in the last block if no write is in flight and it needs no additional block. The prefix is written again unchanged. | A block for each frame. Files would fill ten times as fast, and need as many more zeros and rewrites. |
| A frame that survives its torn predecessor | Each frame has the checksum of the previous one, and the first frame of a boot has a nonce. The recovery changes no file. | Erasing the tail, which a full copy-on-write disk refuses. |
| Damage or a torn tail | Each frame names the last durable one. A marker file follows within 200 ms. | A buffered write of the marker after each sync, as before: it can block an event loop. A checksum for each sector: a device that tears a sector would make all nodes discard their logs after a power cut. |
| Rotation | Two files are renamed or filled in advance. Without one, the active file grows. | Creating files in the write path. |
| Rewrites | Live entries share their bytes with the replica, at 56 bytes each. Steps of 64 KiB join ordinary frames. | Reading old files, and a second queue. |
| Conversion | The old log counts as file 0, and is rewritten like any other. Until then, each frame goes to both logs. | A copy that stops writes. All nodes would stall at the same moment. |
| Rollback after `finalize` | `identity` gets version 6 first. Its value includes the remedy, because the release prints it. | Nothing: the release would take the log for empty. |

The marker is a trade. After a killed process, damage to the frames of its last 200 ms that no later frame confirms now looks like a torn
write; the node then resembles one with a slightly older disk. After a power loss, that window was the 30 s of the kernel's writeback.

Only `SimulatedEngine` and its hooks could be deleted. A cluster may stay at version 5 for long, so the old log keeps its purge, scrub and reserve.

## Measurements

`tiermem-bench turn --groups 2000`, five nodes on 8 cores, with inline payloads in the entries. Builds saturated the other cores and shared
the disk, so latencies varied threefold between runs, and whole-machine CPU time could not be measured. **Only the counts mean something**,
and they fall when a slow disk enlarges the batches. One or two runs for each cell.

| For each turn: 363c8d7d, then this log | Context switches | System calls | KiB written | Server CPU us |
|---|---|---|---|---|
| 300 turns/s, first 6 s | 80, 37 | 104, 94 | 157, 270 | 4,047, 4,076 |
| 300 turns/s, after 32 s | 63, 35 | 101, 88 | 210, 161 | 4,416, 4,019 |
| 2,000 turns/s, after 16 s | 53, 44 | 104, 103 | 107, 107 | 2,524, 2,454 |
| Saturation, 10,800 turns/s for both | 3.3, 2.4 | 8.2, 7.6 | 61, 62 | 560, 573 |

The first row shows the zeros with which a growing log fills its files. That recurs after each erasure pass. No gain in CPU time is
established, although I had expected one.

The commit "Add switches that compare ways to write the Raft log" has these variants, in `LOG_SWITCHES`.

| 300 turns/s, first 6 s | Context switches | System calls |
|---|---|---|
| **Linux AIO, two writes in flight** | 37 | 94 |
| One write in flight (`depth=1`) | 38 | 89 |
| io_uring (`uring=1`) | 42 | 108 |
| A blocking thread (`thread=1`) | 65 | 98 |
| Lazy voters defer their sync by 10 ms (`lazy=10`) | 51 | 102 |

AIO stays, because the segments already use it. The second write in flight is there so that a commit does not wait for a whole earlier sync;
these runs could not show that. The deferral saved nothing, and a voter that has just become preferred would wait for it.

## Found on the way

By reading: a retried conversion could activate a new file before the previous one had a frame. Live records were then attributed to a file
at which no recovery can start. Each attempt now syncs first.

## Open

- A file is deleted with one call, which frees up to 4 MiB at once.
- AIO completions are collected on the primary runtime, so an event loop on another thread needs a wake-up.
- A tmpfs refuses `RWF_NOWAIT`, so each write takes a blocking thread there. XFS and btrfs were not measured.
