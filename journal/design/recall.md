# First reads, and what the archive costs

All runs used a development build on a shared 32-core machine at a load average of 70 to 230. The
latencies below show only the order of magnitude.

## A cold group in one GET

A cold group of 1,000 objects and 16 MiB may take two GETs. Repacking already made it contiguous,
but ranges ended at 4 MiB, so it needed at least four. I found that by reading the planner, and did
not measure the old code.

| Option | Why not, or why |
|---|---|
| Ranges of 8 MiB | Two GETs only if the group is in one pack, and it may be in two |
| Ranges of 16 MiB for everything | A 64 MiB file would get four connections, not sixteen |
| **16 MiB, but at most four full chunks of large values** | Small objects take one GET for each pack, and large values stay parallel |

`recall --samples 100 --bytes-per-size 64MiB`, five seeds. The counts cover both reads and the
promotion; those of the second read are in parentheses.

| First read | 1 MiB group | 16 MiB group |
|---|---|---|
| All objects | 1, 1, 1, 1, 1 | 1, 1, 1, 1, 1 |
| One object | 2, 2, 2, 2, 2 | 3 (1), 2, 2, 3 (1), 3 (1) |
| All objects, 8 clients | 1, 1, 1, 1, 1 | 3 (1), 1, 1, 1, 1 |

I had assumed that these counts do not depend on load. Three more runs on an idle 8-vCPU VM showed
that load was not the cause. The 16 MiB group took 3, 3 and 2 GETs after "one object", and 3, 1 and 2
with eight readers. There were two causes.

**A hedge from NVMe to the archive.** The second read after "one object" comes from NVMe and takes 220
to 345 ms. It was hedged after 208 ms: the reads of 311, 327 and 344 ms had a GET. That GET needs 100 ms
to its first byte and 80 ms for the transfer, so it could not win.

| Option | Why not, or why |
|---|---|
| A longer delay for all hedges | Reads whose holder has just stopped would wait for all of it |
| Count the GET as a hedge | It hides the request, and the archive is still touched |
| Keep the promoted group in DRAM | One read of 16 KiB would take 16 MiB of DRAM |
| **Hedge to the archive once the holder is silent, or after 2 s** | Heartbeats already tell a slow transfer from a stopped node |

The price: a read in the first 300 ms after its holder is paused or cut off waits for the rest of that
time, and one from a stalled disk waits 2 s. Hedges between local copies still start after 40 ms. The
NVMe read itself is as slow as before, 340 ms against 20 to 40 ms from DRAM. I did not find out why.

**A gap after the shared GET.** The table of running GETs dropped an entry when its GET ended. The
reader then checked and copied 16 MiB before it inserted them into DRAM, and a reader or the promotion
that arrived in between found neither. I found this by reading the code, and a unit test reproduces it.
A cache of recent GETs would need a timer and memory outside `dram.capacity`. The table now keeps a weak
reference to the buffer, and payloads are slices of it, so the entry lives exactly as long as a reader
has the bytes. A sparse read still copies, because its slices would retain the gaps. The two fixes were
measured only together: in four runs, "one object" took 2 GETs, every other access 1, and no next read any.

A group in two packs was not repacked, and would take three GETs after "one object". The threshold is
now two packs for each 16 MiB, inclusive. The benchmark has no such group.

Latency in the last of the five runs, p50 and p99 in ms. With so few reads p99 is near the maximum.

| Size | Reads | DRAM | NVMe, a month old | Archive | GETs a read |
|---|---|---|---|---|---|
| 1 KiB | 100 | 2.0, 2.8 | 3.4, 37 | 119, 178 | 1 |
| 16 KiB | 100 | 2.2, 3.2 | 3.1, 4.1 | 124, 194 | 1 |
| 128 KiB | 100 | 2.7, 12 | 3.3, 5.3 | 134, 224 | 1 |
| 1 MiB | 64 | 5.6, 31 | 7.5, 26 | 140, 285 | 1 |
| 8 MiB | 8 | 19, 77 | 60, 137 | 197, 252 | 2 |
| 64 MiB | 1 | 90 | 418 | 786 | 16 |

The month-old p99 of the five runs was 31, 32, 49, 138 and 406 ms, against a target of 10. DRAM reads
had similar tails, so the load dominates and these runs do not decide the target. In all five, each
byte of these files was downloaded once, promotion included.

A streamed read recorded its touch before it fetched anything. On a busy node the promotion could then
start its GET first, and an urgent read does not join a background GET. Since 7324b27 the touch follows
the fetch of each window, as it already did for a small read. That order of events was inferred from the
code and not reproduced, and the change was not measured by itself.

## An archive that answers in 5 ms

The cost model used the measured p99, but only GETs were samples. A cluster that keeps its month-old
data on NVMe sends none, so it could not learn that the archive is fast. Counting PUTs would measure
the transfer of 16 MiB, not the first byte. Each leader now reads one byte of a pack when its node has
had no sample for a second. At $0.40 a million, that is at most $1.04 a month for each node.

Reading the code showed two more gaps. A new leader started from the default of 200 ms, and would have
promoted every sunken group; it now recovers the latency class from the policy fingerprint in the
shard. And groups returned only below 3/4 of `recall_window`, which would have left those of 47 to 62
days in a slow archive; the factor is now 31/32.

In the simulation (`cargo test -p tiermem-verify --test placement`, four seeds), groups of 30 and 55
days sink after 851 to 852 s. They stay through a change of leader and two slow minutes, and return
888 s after the archive became slow. A group of one day never moves.

On real processes (`cargo test -p tiermem --test cluster archive_latency -- --ignored`, one run on an idle
2-vCPU VM), a group of 30 days sank after 856 s, and returned 1,618 s after the archive became slow.
That is longer than in the simulation, whose new leader had no fast samples in its median. The test is
ignored by default, because it waits for the real delays.

## Cost under churn

The same test file keeps 80 MiB warm and 40 MiB cold. It overwrites 128 KiB of the first every 2 s, and
of the second every 8 s, for 20 minutes. Segments and packs over the ideal cost, in the second half:

| Seed | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Mean | 1.136 | 1.129 | 1.129 | 1.136 |
| Maximum | 1.156 | 1.154 | 1.147 | 1.152 |

The mean meets 1.15 with no change, and single samples exceed it. Compaction tolerates 8% of garbage
on each tier. I did not break the rest down; open segments and the wait before a deletion add to it.
