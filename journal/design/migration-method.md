# How a group migrates while it is written

## The problem

A group must move between tiers while agents read and write it, with no pause and no mixed read. A
wave moves 30% of all objects in an hour, so attempts must be batched and cheap. The same machinery
must repair and compact, and must keep doing so when the archive is down.

## Options

These were first weighed by reasoning; the next section has the measurements.

| Method | Why not, or why |
|---|---|
| Copy a snapshot and abort if the group changed | The writer below commits every 16 ms and an upload takes at least 100 ms, so no attempt would ever finish |
| Write to both tiers during the move | Every commit would wait for the archive |
| Catch up from a log, then pause writers | The pause is at least one archive PUT |
| **Catch up from a log of immutable payloads, without a pause** | The cutover names the exact payload IDs that were copied. Later payloads keep their three copies, so nothing has to converge |

## Against the baselines

`tiermem-bench methods` has the baselines, and [another entry](earlier-figures.md#migration-methods) says what it models. One run of ten
trials each on an idle 8-vCPU VM, before the change below; a group of 8 MiB:

| Writer | Method | Time, ms | Copied, MiB | Left on NVMe, MiB | Commit p99, ms |
|---|---|---|---|---|---|
| None | All four | 345-362 | 8.04 | 0 | |
| Appends | Log catch-up | 602 | 9.46 | 0.41 | 8.4 |
| | Copy-on-write | 327 | 8.04 | 0.98 | 9.2 |
| | Dual write | 422 | 8.16 | 0 | 206 |
| Overwrites | Log catch-up | 608 | 9.04 | 0.50 | 7.7 |
| | Copy-on-write | 330 | 8.04 | 0.50 | 8.4 |
| | Dual write | 419 | 9.59 | 0 | 179 |

Copying a snapshot and aborting on a change finished none of its 20 trials with a writer.

**Copy-on-write won under overwrites.** I had expected catch-up to be at least equal everywhere. But the
values that its two rounds uploaded were replaced before the cutover, so it took 1.8 times as long and
left the same bytes behind. A demotion now skips states and vectors in those rounds, which is
copy-on-write for them. The kind is a prediction: a state that is written once during the move is
uploaded after the cutover instead. Detecting real overwrites would take one wasted round first. In three
runs of a later build, catch-up took 209 to 214 ms under overwrites, and copy-on-write 197 to 203 ms.

Under appends, neither wins on every figure. Copy-on-write returns sooner, and catch-up leaves 42% to 80%
as much behind, in four runs. Appended bytes must be uploaded in any case, so the rounds waste only two PUTs, and
what they leave depends on the last round and not on the size of the group. Catch-up stays there. Dual
write leaves nothing, but makes each commit over 20 times slower. Repairs always catch up.

The baselines were not built into the node, because dual write would need a hook in every commit. That
the real node never delays a writer is a scenario of the simulation: no commit takes 100 ms during a move
to an archive with a latency of 1 s.

## Decisions within the method

**Additions and removals are planned apart.** The first sketch planned both at the start, which
would have dropped copies on the basis of a snapshot from before the upload. Now the copy phase only
adds, and the cutover step reads the rows again and drops what is surplus at that moment. A touch, a
failed copy or a failed holder in between then needs no special case. The price is a second scan.

**Repair never uses the archive.** Rebuilding a warm copy in the repair attempt would let a hanging
GET delay fresh payloads that have two copies left. Repair drops the lost reference, and the
promotion loop rebuilds the copy. In a test, all five disks are erased in turn with the archive down,
and every payload survives.

**A cursor, not the byte counts, says what is left to upload.** The counts were the first idea, but a
payload with three local copies and an archive copy counts as warm. An attempt that is abandoned
after staging would have left those copies for ever. The history now holds the version below which
all payloads are settled. A test abandons a 2,500-payload attempt at each step and checks convergence.

**Due times are aligned, in place of a batching timer.** A timer long enough to fill packs from a
trickle also delays imports and follow-up work. Upload times are rounded down to `upload_delay / 64`,
so groups become due together, and an upload includes the payloads that are 7/8 due.

**The residency counts from the promotion.** A day between demotions allows three crossings in one
day (promote at 23 h, demote at 24 h, promote again). A day after the promotion allows two.

**DRAM residency does not change the LRU order.** Giving damped groups a future time of use would
have made them outrank groups in real use. Only idle eviction respects the residency.

**Utilization is used over used plus available.** With the configured capacity as the denominator,
an empty node on a device smaller than `nvme.capacity` would look full and send everything away.

## Measurements

Five nodes and the archive ran on one shared 32-core machine with one disk, in a development build,
at a load average between 39 and 121. Each figure is from one run, so they show only the order of
magnitude. The archive had its default latency and 2 GB/s.

| Case | Result |
|---|---|
| Ten moves to the archive under a closed-loop writer | 390-708 ms each, median 435 ms; none failed |
| That writer's commit p50 and p99, before and during the moves | 23 and 129 ms; 16 and 43 ms. The noise of the machine exceeds any effect |
| 256 MiB to the archive; back to NVMe; to the archive again | 2.6 s; 1.9 s; 18 ms, because the last only drops copies |
| 100,000 objects of 100 B, the same three moves | 7.1 s; 5.2 s; 2.5 s |
| 8,000 groups of 128 KiB become due for upload, beside one reader | 69 PUTs of 14.5 MiB on average; 14 s until nothing was pending, compaction included; 237-293 MiB on each node |

### Space relief waited for nothing

Dropped copies free space only after compaction, so relief must wait between rounds or it evicts
everything. The first version waited up to 8 s for the pressure to fall. Under a saturating writer it
never falls, because the writer takes the space as it returns. Relief now also continues once the
shard has regrown by half of what it freed. With 16 MiB nodes and 128 KiB commits:

| Wait | Groups accepted after 28 s |
|---|---|
| Until the pressure falls, at most 8 s | 258 |
| Also until the shard has regrown | 500 |

### Compaction during a wave

Keeping one of three copies by a hash of the group spreads them evenly, but leaves every segment a
third full, so each surviving byte is rewritten once. The first wave run rewrote 1,279 MB for 1,049 MB
uploaded. Compaction now waits while its shard has an upload backlog and space is ample: 1,210 MB.
The wave also took 14 s in place of 42 s, but the load of the machine and other code differed, so
that gain is not attributed to this change. My guess that early compaction caused most of the excess
was not confirmed.

Not tried: choosing the surviving copy by segment, so that some segments stay full and others die
whole; and writing the warm copy anew from the bytes of the upload, which would save compaction's read.
