# The real Raft log in the simulation

[An own log](raft-log.md) has replaced `SimulatedEngine`.

## Problem

The simulation used `MemoryLog`, which keeps a prefix of whole batches by construction. No seeded power loss reached
the writer or the recovery of the real log.

## raft-engine 0.4.2 cannot run on `MemoryDisk`

| Obstacle | Where |
|---|---|
| It creates, lists and locks its directory with `std::fs`, outside its `FileSystem` trait. A file in memory is never found again. | `file_pipe_log/pipe_builder.rs`, lines 251-272 and 620 |
| It syncs the directory with `std::fs`, so no simulated device learns when a name becomes durable. | `file_pipe_log/pipe.rs`, line 184 |
| `FileSystem` is blocking and `Disk` is asynchronous. On one thread with paused time, a blocking sync cannot take time. | `env/mod.rs` |
| It starts a metrics thread and a Rayon pool for the recovery, and no option prevents that. | `engine.rs`, `pipe_builder.rs` |
| It rewrites groups in the order of a hash map, so the bytes of its files do not replay. | `purge.rs`, `memtable.rs` |
| Our wrapper also uses paths: the sync marker, the checks before the recovery, the purge, the reserve and the scrub. | `log/engine_*.rs` |

## Options

1. Fork raft-engine. Not tried: the log is about to be replaced.
2. Keep the files in a real temporary directory, and replace only `fdatasync`. Chosen. The product gains one parameter,
   `SyncFunction`.

`SimulatedEngine` calls `open_engine`, `EngineWriter` and both purges directly, with files of 8 KiB. Each sync records the
durable bytes of its file, and the state of all files just before it. A power loss selects one of the states since the last
acknowledged sync, so it can fall inside a rotation or a rewrite, and tears each file by sectors. The real recovery then runs.
`MemoryLog` supplies the latency and is the model: the result must equal a prefix of its batches with all synced ones.

In the first run, seed 3 had no power loss with an unsynced batch, and seed 20 had two. `log_audit.rs` therefore also recovers
copies of logs that are in a write. The planted bug `skipped-log-sync` shows that the check can fail.
It found one real bug: `bugs/torn-log-rewrite.md`.

The files of 8 KiB in seeded runs rotate, and thus sync, after each large batch, so only unit tests have several large batches in one
file. The engine caches one block for each thread by file number, offset and length, and all simulated nodes share that thread. A
collision would be a false alarm; none was seen.

Not covered: lost or reordered changes of the directory, ENOSPC and failed syncs inside the engine, the scrub, and the threads of
`EngineLog` with the races between its writer and its purge.

## What a log of our own must offer

- All I/O through `Disk`, including listing, renames, deletions and the directory sync. `FileName` needs a variant for log files.
- No thread, `spawn_blocking` or wall clock in the log itself. The owner polls it, and the purge is a method that a task calls.
- The file size as a parameter, and ordered maps, so that a short run rotates files and replays byte for byte.
- Tolerance of any subset of the unsynced sectors, which is what `MemoryDisk` leaves. With overlapping writes, a later batch can
  survive an earlier one, so the recovery must stop at the first gap and durably invalidate what follows it.
- A file sequence number in each checksum if files are reused, and a way to tell damage to a synced batch from a torn tail.
- The contract of `LogStore`. Keep `MemoryLog` as its model, and delete `simulated_engine.rs`.

## A truncation could become durable in part

Seed 20012 recovered a log that began at index 143, while it began at 91 in the synced batches and at 345 in the written ones. By
reading the code, the periodic purge had released files because of a truncation that was not synced yet. A node truncates only entries
that its index has flushed, so it needs none of them, but the result is no prefix of the batches.

A batch with a truncation is now synced. The cost of that sync was not measured.
