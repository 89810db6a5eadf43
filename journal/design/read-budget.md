# The memory of a read

Plans now reserve their memory through the [admission control](admission.md).

## Problem

A read of 206 bytes with 40 ranges took 3.6 GB on the leader, and a larger one 12 GB after its client had
left. Only payload bytes were limited, after the plan had been built in one synchronous call. The limits on
selections and on pages multiply: 10,000 ranges of 10,000 objects with 4 KiB of metadata each.

A second case turned up in the code: a selection of one byte fetches its whole payload, so 10,000 selections
could hold 10 GB for a response of 10 KB.

## Options

| Option | Assessment |
|---|---|
| Limit the sum of the page lengths in the request | Refuses many ranges with few results, which work today, and misses traces. |
| Return shorter pages with cursors | A caller that asked for one page may not follow the cursor, and objects and traces have none. |
| Plan on a blocking thread | Costs every small read a thread switch, and the simulation could not replay it. |
| Plan in steps, and count bytes | Chosen. |

A step adds about 64 KiB, or 256 objects or chunks. A small read ends within its first step and pays only for
the counting. After each other step the read reserves its bytes and yields, so dropping the call ends the work.
A plan may take 256 MiB, by an estimate of its size in memory. That is four times the largest message, which
leaves room for the locations of long traces. All plans of a node share 512 MiB. A read that finds no room fails
with a retryable error, because incomplete plans that wait for each other would deadlock.

If the payloads of a read exceed its data by more than 16 MiB, it fetches each payload once, in windows, and
copies the selected bytes out.

In the scenario, a plan of 360 MB was accepted before and is refused now.

Five optimized processes held one group of 10,000 objects with 5 KB of name and metadata each. The leader had
about 200 MiB before the reads. Its peak RSS:

| Read | Before | After |
|---|---|---|
| 206 bytes, 40 ranges | 2,464 MiB, and a timeout after 10 s | 468 MiB, and an error that names the limit |
| Then 756 bytes, 150 ranges; the client leaves after 1 s | 6,772 MiB 30 s later, when the run ended | 499 MiB; refused within that second |

A read ends with its gRPC call, also through a forwarding node. A call of the pipeline has no cancellation of
its own: it ends with its stream, and otherwise runs within the limit of a plan.

## Other calls

A listing has at most 10,000 names of 1 KiB. `Stat` reads one row. An export plans one page of at most 1,000
entries at a time. A commit has at most 10,000 operations, whose names and metadata its client has to send.
