# Export and import

## A consistent copy of a large group

A read returns one version, but its header must fit into 64 MiB and a range has at most 10,000
objects. The cursor of a range read starts a new snapshot. A long LangGraph thread exceeds that and is
written every few seconds. These options were compared on paper; only the last was built.

| Option | Problem |
|---|---|
| Page with ordinary reads, and restart if the group version changes | A group that is written more often than it can be copied never finishes. |
| Copy again only the objects whose version changed, until a pass finds none | It needs a listing of one version. The API also does not tell an appended trace from one that was deleted and written again, so each pass must copy whole traces. |
| List everything in one read with many ranges | The 64 MiB limit remains, and a small group takes four calls: list, read, stat and overrides. |
| `ExportGroup`: the leader holds one index snapshot and streams pages | A new call. A stalled receiver keeps a snapshot and the files of one group. |

The index already had snapshots, and streamed reads already pinned files, so the call is one file.
It pins the files of all pages at the start, because a writer could otherwise free a segment that a
later page needs. A group of at most 4 MiB and 1,000 objects takes no pin. If a payload is gone anyway,
the stream fails and the command starts that group again. Erasure waits for snapshots, so a suspended
export could have blocked it forever: a task feeds the stream and gives up after 60 s without a read.

The node cuts pages so that each fits into one commit. The file stores the messages as they arrive, and
import sends one commit for each page. Neither command has batching logic of its own.

## The container

| Option | Why not |
|---|---|
| One file for each group | An inode and an fsync for each group, and names must be mapped to paths. |
| One tar or zip file | A tar entry needs its size first, and concurrent groups would have to be spooled or serialized. |
| One append-only file of protobuf frames for each worker | Chosen. There is one fsync for each file, and a rerun only truncates. |

The checksum of a frame continues that of the previous frame, and the manifest has the last one. One
comparison therefore also finds a missing frame, a file cut between two groups, and a file of another export.

## Resuming an import

A progress file beside the export cannot be updated atomically with a commit. Request IDs close that
gap only within the deduplication window, and the export may be on read-only media. The progress is
therefore an object in the group, written by the same commit as the page, and every commit is
conditional on the version of the previous one. A commit of a killed process that arrives late makes the
rerun conflict and read the marker again. The price is that readers can see an incomplete large group.
A small group has no marker.

Copying the overrides of a namespace looked harmless, but an imported TTL would delete the groups that
the target already has. They are set only on an unused namespace, or with `--overwrite`.

## Measurements

Five nodes on loopback and one disk, development profile, one run each. The 32-core machine was shared,
with a load average of about 30. The small groups are 20,000 in 40 namespaces, each with a value of 4 KiB
and a trace of 10 records.

| Command | `--concurrency` | Time | Rate | Peak RSS |
|---|---|---|---|---|
| Export, small groups | 1 | 35.1 s | 570 groups/s | 44 MiB |
| | 32 | 1.9 s | 10,700 groups/s | 94 MiB |
| | 128 | 1.6 s | 12,300 groups/s | 246 MiB |
| Import, small groups (only 500 at 1) | 1 | 2.6 s | 190 groups/s | 30 MiB |
| | 32 | 6.6 s | 3,000 groups/s | 66 MiB |
| | 128 | 3.6 s | 5,500 groups/s | 84 MiB |
| Import that skips all small groups | 32 | 2.0 s | 10,000 groups/s | 41 MiB |
| `--verify-only`, small groups | | 0.11 s | | 25 MiB |
| Export, one object of 1 GiB | | 2.0 s | 520 MiB/s | 46 MiB |
| `get` of that object to a file | | 2.5 s | 410 MiB/s | 41 MiB |
| Import of that object | | 3.4 s | 310 MiB/s | 116 MiB |
| `put` of that object | | 4.6 s | 220 MiB/s | 100 MiB |
| `--verify-only`, that object | | 0.37 s | | 29 MiB |

A large object moves as fast as with `get` and `put`, although import reads its file three times: to
verify the export, to find the pages of the group, and to send them. The default stays at 32, because
each large group in transfer can hold 16 MiB on its leader.

An export of all 20,502 groups (2.1 GiB), with SIGKILL to two nodes after 0.7 s, ended in 5.5 s without a
rerun and passed verification.
