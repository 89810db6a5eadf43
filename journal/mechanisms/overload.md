# Mechanisms of admission

These are the internal rules and thresholds behind [the manual's page](../../docs/reference/overload.md).

| Resource | Work | Capacity of a node | A new call waits at most |
|---|---|---|---|
| `calls` | Reads up to 1 MiB, commits up to 256 KiB, `Stat` and listings: one slot, and one more for each 128 KiB | 512 slots | 1 s |
| `forwards` | Calls that the node passes to a leader | 512 slots | 1 s |
| `bulk` | Larger reads and commits, streams, exports and reads of many hundreds of objects or across many thousands of recently deleted ones, in steps of 1 MiB. A write counts with its three copies. | 32 MiB | 3 s |
| `call_memory` | The memory of those calls | 384 MiB | 3 s; a commit does not wait |
| `stream_buffers` | Read-ahead, write-behind, and the parts of a forwarded upload that a retry repeats; a stream also runs without them | 128 MiB | |
| `request_memory` | Request messages above 4 KiB, from their first byte | 384 MiB | It does not wait |
| `metadata_memory` | Decoded commits with over 400 metadata keys: 160 bytes for each key. One commit counts at most the capacity, but can take 1.5 GiB. | 384 MiB | It does not wait |
| `response_memory` | Unsent responses, and 2 MiB for each download. Only reads and listings above 4 KiB are refused. | 384 MiB | It does not wait |
| `stalled_memory` | The part of all that memory which stalled streams may keep under overload | 128 MiB | |
| `deletion_scans` | Commits whose deleted ranges cover over 8,000 present or recently deleted objects, or that have over 500 ranges | One commit | 3 s |
| `search_memory` | The index pages that searches load | 256 MiB | None |
| `search_steps` | The computations of searches, 100 for each | 1,600 | 2 s |
| `archive_reads` | Reads from the archive, also in place of an unresponsive holder | 64 MiB | 10 s |

**Small nodes.** The memory budget of a node is the limit of its cgroup, or the memory of its machine, minus `dram.capacity` and 1 GiB. Below a budget of 4 GiB, the capacities of `*_memory` and
`stream_buffers` shrink in proportion, down to a quarter at 1 GiB. The largest calls remain possible, so many tenants that fill all of them at once can still take 1.25 GiB.

**Small calls go first.** A node compares their latency with that of undisturbed times, and throttles the work beside them. Without small calls to protect, nothing is throttled.

| Work | It is throttled while | It keeps |
|---|---|---|
| `bulk`, `search_steps` | Small calls are 1.5 times as slow | One step at a time, with pauses of at most 25 ms that keep the queue below 2 s |
| The small calls of a tenant with 64 or more slots running or waiting | Those of other tenants are twice as slow | 1.5 times its earlier rate, which fades within about 10 s. All such tenants together keep 500 slots a second. |

A tenant is not throttled while its mean demand over 2 s is below both 64 slots and half of that of a throttled tenant.
The [metrics](../../docs/operations/monitoring.md) `tiermem_admission_*` show the capacities, the queueing delays and the rejections.
[Interference](../../docs/reference/interference.md#neighbors) has measurements.

**Imports.** Their latency steers no throttle. A client admits them in arrival order while less than a limit is in flight to their shard; each counts at least 256 KiB. The limit starts at 2 MiB,
and stays below 64 MiB. A commit that takes over 1 s, or a tenth of the timeout, lowers it by half of its size. Any other raises it by a quarter of its size, if half of the limit is in use.

**Slow clients.** A call runs to its end whether or not its client reads. A stream is *stalled* if its client transfers less than
64 KiB in 3 s. While a node is out of connections, or of request, metadata, call or response memory, it ends the stalled streams that exceed
`stalled_memory`, each of which counts at least 2 MiB. It closes a connection whose socket is not read for 60 s, or for 3 s if
the connection never had a valid token or `response_memory` is full.

**Deadlines.** A call is dropped if it is still queued at its deadline, or would no longer finish in time. In a long
queue, the newest call of a tenant goes first. The clients of this project send their timeout. Other clients set the
gRPC deadline, `timeout_ms` in a `PipelineRequest`, or the metadata entry `tiermem-admission-timeout`, which has the format
of `grpc-timeout` and does not end a stream that has begun.

**The archive.** An admitted fetch continues after its reader has left, and its data is promoted, so a retry finds it.
Concurrent readers share one fetch. A read with `no_touch` ends with its reader.

One client has at most 256 small calls in flight at each node. It lowers that limit by one for each
refusal, and raises it again as the node answers. Further calls wait in the client, where commits are
sent twice as often as reads. A call fails as `Unavailable` if it is still unsent after nine tenths of
the timeout.
