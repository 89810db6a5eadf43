# Uploads to an overloaded archive

The limiter of uploads described here was replaced by [one limiter for each service](archive-limiter.md).

## Problem

In the run on 300 machines, uploads timed out and were repeated at full concurrency: the archive wrote 74 GB to store
30 GB. The only backoff followed an upload that had failed all eight attempts. A slow archive caused none.

## Design

Each node limits its concurrent demotions and pack compactions (`pack/overload.rs`). An overload halves the limit, at
most once a second, and it doubles every 10 s. Below one it is a duty cycle, down to an eighth. Explicit moves, repairs
and space relief are exempt, because a client or the redundancy depends on them.

| Signal | Reason |
|---|---|
| A PUT attempt fails with a transient error, or times out | 503 `SlowDown` is explicit. |
| Over 30% of the recent GETs and HEADs take more than 1.5 times the fastest one, plus 100 ms and the transfer at 25 MB/s | Cold reads are what must be protected. Without them, the probes give a sample each second. |

Rejected by reasoning, not built:

- *A limit in bytes a second.* It needs a floor and a step for an archive of unknown size. Concurrency has no unit, and an
  archive that shares its bandwidth among connections gives a read more as soon as there are fewer uploads.
- *The duration of a PUT.* It includes the pacing of the I/O scheduler.
- *The time to the first byte alone.* It does not change when the bandwidth is saturated.
- *A baseline from periods without uploads.* Other nodes upload then.

## Result

`measure_reads_beside_saturating_uploads`: four nodes, an archive of 60 MB/s, reads of 1 MiB. One run of 45 s for each row,
on a shared machine, including the time to converge.

| Uploads on each node | Read p50 | Read p90 | Uploads, MB/s |
|---|---|---|---|
| None | 128 ms | 162 ms | 0 |
| Six, not limited | 591 ms | 624 ms | 56 |
| Six, limited | 267 ms | 524 ms | 52 |

The median comes back to the threshold of about 300 ms, not to its idle value, and p90 gains little. A tighter threshold
would take the normal tail of an object store for an overload. The reaction to 503 has a unit test but no measurement, and
the run on 300 machines was not repeated for this change.

## An overload that did not end

The [independent check](independent-check.md) ran eight erasures at once against an archive service on one core. The service reached
20,000 connections, and stayed unavailable after the load had ended, so three shards were not repaired until it was restarted.

The first guess was a congestion collapse of TLS handshakes, and 43,634 of them did fail. But the lasting part was simpler. At the limit
of file descriptors the service could not open a directory in order to sync it, took that for a failed fsync, and refused everything from
then on. It now opens the directory before it changes it. With a limit of 40 descriptors and idle connections added one by one, the old service
answered 500 for good after they had closed, and the new one 200. A node also runs at most 128 urgent and 64 other requests. The limit is on
requests, not attempts: an attempt that is admitted just before its deadline would open a connection only to close it.

The same check then passed twice, with at most 3,260 sockets on the machine of the archive.
