# The cost of single operations

## Problem

`turn` measures one mix of calls under load. Nothing showed whether a call gets slower with the size of its group or
trace, or what Python and the CLI add. `tiermem-bench operations` now times the calls alone through all three.

All figures are from a shared 32-core machine with a load average of 50 to 115. They are medians of 7 calls, of 3 for
whole listings and traces, and single calls for the deletion of a dataset. Before and after are separate runs, so only
large factors mean anything. The last section has the runs on a quiet machine.

## The benchmark

A step is data: an operation, its input and the expected answer. Three small interpreters run it and render the answer
as the CLI prints it, so one comparison verifies all three. Python times its own call, so the pipe to it is not counted.
Overrides, prefetch, namespace deletion, export and the archive tier have no case; `recall` covers archive reads.

## Gaps, worst first

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| A listing after a range deletion of 999,999 objects | It decoded each hidden row, on a runtime thread | Skip the deleted range | 380 ms | 2.4 ms |
| `tail --from 0` of 1,000,000 records | A terminal check and a write call for each record, and 1,000 records a page | A 64 KiB buffer, 10,000 a page | 4,444 ms, 13 times Rust | 992 ms, 5 times Rust |
| `ls` of 1,000,000 objects | A write call for each name, and 1,000 names a page | One write a page, 10,000 a page | 3,565 ms, 1.6 times Rust | 1,039 ms, 0.6 times Rust |

The two changes to each command were not measured apart.

### Skipping a deleted range

A scan cannot jump over the whole range, because later commits may write into it. Options:

- Jump only while the group has the version of the deletion. The next turn would end the gain, and the deleting commit
  itself may write into the range.
- Record each later name. The group row would grow without a bound.
- Record the smallest span that holds the later names, and skip the two sides of it. This is chosen: two keys for each
  pending deletion. Writes at both ends of the range bring the old cost back until it is collected.

## Not fixed

- **Deleting a group beside a large collection.** It took 196 ms and 22 ms after the range deletion, and 56 ms for an
  intact group of a million objects while an earlier one was being collected. A small group takes 2 ms. The commit
  removes only 128 rows, but its scan passes over the tombstones of collected rows, which is the likely cause of the
  first two figures. The last section explains the third. Queueing the rows without a scan would only move the scan to the next
  collection entry. A fix needs a scan budget that counts tombstones, or range tombstones in the index.
- **1,000 objects of 16 KiB from NVMe**, once seen at 290 ms against 25 ms from DRAM. My first case wrote them in one
  commit and showed little: 37 ms against 26 ms, because adjacent extents merge into reads of 1 MiB. With a commit for each
  object it was 60 ms against 34 ms, and with 32 KiB of other data between them 104 ms against 36 ms. So the layout
  decides: 1,000 disk reads, 16 at a time for each segment. At a load average of about 130, the scattered layout took
  258 ms against 53 ms, which is close to the first observation. Such a read is hedged after about 200 ms, which would
  add work on a slow disk; that is a guess. Two changes, in three alternating rounds against 104 to 124 ms: 64 reads at
  a time gave 102 to 134 ms, so the queue depth is not the limit. Merging across gaps of 64 KiB instead of 16 KiB gave
  71 to 85 ms. I kept neither: the second suits the 32 KiB gap of this case, reads three times the bytes, and was not
  measured under `turn` or on a disk with a bandwidth quota.
- **A lone commit takes 4 ms.** A deletion, which has no payload, takes 1.8 to 2.1 ms, and a read 1.2 ms. The two durable
  rounds, payload and then log, thus take about 2 ms each. Neither waits for a timer.
- **A read above 1 MiB is planned twice**, on the shared stream and then on `ReadStream`. That is one round trip of about
  1 ms, against 36 ms for 30 MB. It matters only just above 1 MiB, which I did not measure.

## Memory

A client peaks at 108 MiB for an upload of 1 GiB and at 56 MiB for a download, against 110 and 61 MiB for 512 MiB. The
largest node peaks at 163 MiB in the first transfer, and at 335 MiB by the third (151 and 321 MiB for 512 MiB). The peak
does not follow the object size. It does rise from one transfer to the next; retained allocator memory is the likely
cause, and I did not run enough transfers to see where it ends.

## On a quiet machine

Two full runs of 160 s on an idle 8-vCPU VM, before and after the change below. [Another entry](earlier-figures.md#single-calls) has the second.

- **Deleting an intact group of a million objects** took 111 ms. I suspected tombstones or the collection of the previous
  group. But a fresh cluster needed 21 ms, and only 3.6 and 3.9 ms after the group had been moved to NVMe: the commit freed
  the DRAM copies one by one before it replied. A background task now frees them, and the case takes 7.0 ms (one call
  each). The deletion after a range deletion took 52 ms before and 33 ms after, and is not fixed.
- **Python does not stream at half the speed of Rust.** The benchmark feeds Python and the CLI through a pipe, and
  both took 3.1 to 4.0 s for 1 GiB in either direction. From a file in memory and to `/dev/null`, in three rounds, Python put in 2.2 to
  2.7 s and got in 0.64 to 0.77 s. Rust in the benchmark put in 2.0 and 3.1 s and got in 0.95 s. Nothing was changed.
