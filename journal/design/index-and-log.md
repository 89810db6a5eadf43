# The index and the Raft log

The index is lsm-tree 3.1 and the log is raft-engine 0.4.2. Both needed more than a thin wrapper.

All figures come from a throwaway single-threaded program on a shared 32-core virtual machine
(ext4, load average about 4), with optimization and debug assertions on. Each case ran two to four
times, and the tables give the range. They compare options; they are not product figures.

## Index: no lock shared with an fsync

**Problem.** `Index::write` runs in the Raft loop of all shards. The source of lsm-tree shows that
`insert`, `get` and `range` take the version lock, and that each flush and compaction holds that
lock across five or more fsyncs.

**Workload.** 300,000 batches of 8 rows (48-byte keys, 120-byte values, half of them overwrites),
one point read after each batch, 16 MiB memtables, flush and compaction on their own threads.

| Option | Batch p50 | Longest batch | Batches over 1 ms | Time in those | Longest read |
|---|---|---|---|---|---|
| The methods of lsm-tree | 6.8-8.5 us | 98-131 ms | 38-46 | 470-590 ms | 16-83 ms |
| Own memtables, pinned tables (chosen) | 6.5-8.3 us | 11-18 ms | 1-17 | 11-170 ms | 12-21 ms |

The median does not change; the gain is the tail. The remaining stalls were not traced, and
preemption on the shared machine may explain them.

A snapshot pins its memtables and table files. The first plan was to track the oldest snapshot as
a garbage collection watermark, but pinning makes that unnecessary: compaction always keeps one
version of each key, and a slow reader costs disk space only. The price is a dependency on items
that lsm-tree exports but hides from its documentation (`Memtable::items`, `Table::get`,
`Table::range`). An upgrade must pass the contract test in `index/tests.rs`.

## Index: scans seek past old versions

The first version (commit 36c771f) gave its pinned memtables to the merge iterator of lsm-tree,
which steps through every version of a key. One busy key then slowed every scan that covered it.

| Scan of 4 keys | lsm-tree's iterator | Own merge (chosen) |
|---|---|---|
| One key has 10,000 versions in the memtable | 4.1-5.5 ms | 0.05-0.12 ms |
| Random group, index larger than the block cache, p50 | 92-105 us | 73-77 us |

With all blocks cached, that scan takes 13-41 us and a point read 1.4-1.8 us, because a scan seeks
in every run and cannot use the Bloom filters. Prefer point reads on the path of a turn. A scan
still steps over tombstones until compaction reaches the last level, so a queue that is consumed
from its front needs a cursor.

## Index: failures

- lsm-tree writes a checksum of its manifest and never checks it, so `open` does.
- A missing manifest pointer makes lsm-tree create an empty tree. `open` reports `Corrupt` instead.
- Table blocks are verified when they are read, not at `open`, whose time would otherwise grow with
  the index.
- A failed flush leaves partial tables, which would keep the device full. They are deleted.

## Log: what raft-engine gets wrong for us

These come from reading its recovery code.

| Behavior | Consequence | Remedy |
|---|---|---|
| A truncation is forgotten once its file is purged, while copied entries remain | Discarded entries return after a restart, possibly of an older term | Store the first live index; delete and recreate a group that loses all entries |
| A purge asserts that the entries before those that it has copied are unchanged | If they were overwritten or deleted meanwhile, the purge panics and the node stops. The randomized test failed in 10 of 60 runs on a loaded machine, and in none of 60 after the fix | A batch that overwrites entries or deletes a group waits for a running purge. Plain appends do not |
| A purge may delete a file between the lookup of an entry and its read | `load` reports an intact log as corrupt. The randomized test hit this once in about 160 runs | `load` excludes a purge too |
| Any damage in the last file counts as a torn write | One flipped bit silently drops synced entries and votes | Number the batches, and keep the last synced number in a marker file that needs no fsync |
| On a full device it creates the next file, fails to write the header, and continues in the previous one | A later torn write is not in the last file | Delete empty files after a failed write |
| `Engine::sync` writes an empty batch, which returns early | No fsync | Every batch holds its number, so none is empty |

A randomized test with 8 KiB files and a purge every millisecond compares it with the memory log
across restarts.

| Batch of 32 entries of 400 bytes, half random | p50 | Bytes |
|---|---|---|
| Engine, LZ4 | 22-23 us | 7.0 KB |
| Engine, no compression (chosen) | 16-17 us | 13.2 KB |
| Through the writer thread, without fsync | 131-137 us | |
| Through the writer thread, with fsync | 636-662 us | |

Compression costs a third more CPU at the median, and the means did not differ beyond noise. CPU is
the scarcer resource and entries live for seconds, so it is off. The hand-over to the writer thread
costs far more than the write itself when both threads sleep, so callers should batch.

## Full device

Checked once on an 8 MiB tmpfs; no automatic test covers it, because mounting needs privileges.
Flushes and log writes returned `Full` (51 log writes in a row, without leaving files), the log
reopened while the device was full, the same operations succeeded after space was freed, and all
rows and entries were present after another reopen. Failed fsyncs were not injected.

## Recovery from corrupt metadata

The node moves the index and the log to `quarantine/` together, keeps its segments, and starts a
new boot in the same process. Two things were missing from the first design:

- The cluster map is in the index, so a node without `--join` could not find its cluster again. The
  peer addresses now have their own file, `peers`.
- The engines panic on some corrupt files, and the panic hook of the binary ended the process before
  the panic could become `Corrupt`. The hook now asks `is_recovering_metadata`.

On five processes with 20 small groups, one node was killed four times and restarted with a bit
flipped in each log file (twice), each index table, or the manifest. The cluster was healthy
0.7-0.9 s after each restart, and all groups read back. For the flip in the log, raft-engine itself
only warned and truncated 19 synced batches; the marker file caught it.

## A row that does not decode

It used to count as corruption. But a row has passed the checksum of its block before it is decoded, so the cause is
a program, not a disk, and all five replicas have the same row: a forgotten format version would have made every node
set its index aside at once. It now stops the node and leaves the files. The price is that a memory error which
precedes the checksum needs an operator. Rows that decode but contradict each other still count as corruption, and so
does the directory of a pack, which must not stop a node.
