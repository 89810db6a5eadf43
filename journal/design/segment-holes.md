# Holes in segments

## The problem

In the wave of the brief, the 30% of the files that cool are scattered among the 70% that stay. Compaction then rewrites every segment: 2.35 bytes for each
freed one. That wave freed 33 MB/s of the required 139 on the disk model, and on 60 machines the space followed the migrations after another 23 s.
The limit is no disk traffic at all, because the file system can free blocks in place.

## The rule

A wrong hole destroys data, and all three holders would make the same mistake. A holder frees a payload only if all of these hold:

| Condition | What it prevents | Planted bug | Rule of the model |
|---|---|---|---|
| A state of the local replica has a fence of the segment | A delayed or repeated entry adds the location again | `unfenced-hole` | `fence` |
| That state has no row with the location, and the payload does not await its locations | `LocateUnreadablePayloads` passes fences, and a holder without its index has no pins | `hole-in-unlocated-payload` | `unlocated-payloads` |
| That state owns the group | After a split, the parent has no rows of the other half | `hole-outside-range` | `range`, `inherited-fence` |
| The log of the holder has all entries of that state | An accepted loss returns to the log of a survivor, which then lacks the copy | `hole-from-early-rows` | `stored-state` |
| That state has cluster version 8 | acfe92bb would report the segment as corrupt after a rollback | `hole-before-upgrade` | `version` |
| The segment is closed, and nothing pins or holds it | A stream loses an overwritten value | `hole-in-held-segment` | `hold` |
| The hole has only whole blocks inside freed payloads | It destroys a neighbor or a header | `hole-beyond-payload` | |
| Its record is synced first | After a power loss, it looks like damage | `unsynced-hole-record` | `record-before-hole` |
| No later segment reuses the file | A slow `fallocate` reaches the next segment through its descriptor | `reused-punched-file` | |

Four more rules concern those who meet a hole:

| Rule | Planted bug | Rule of the model |
|---|---|---|
| Only the record excuses bytes that fail their checksum. Zeros do not. | `zeros-as-hole` | `record-instead-of-zeros` |
| A read of a freed copy fails only for that payload, and marks nothing as damaged | `hole-as-damage` | |
| A reference to a freed copy is damage | `unchecked-hole-references` | `audit` |
| The directory keeps freed payloads, so an erasure rewrites their segment | `hole-as-erasure` | `rewrite-for-erasure` |

A former member has no state to evaluate, so it punches no hole for that shard. As a last check, the payloads that remain must cover the live bytes that the shard counts for the
segment. A row that the scan has missed thus stops the pass instead of losing its copy, unless garbage of the same size hides it.

**An accepted loss can restore a reference to a hole,** as it can to a deleted segment, if the holder has lost its log or has left the shard. The length of a segment no longer shows that. So the check
after a restart, in a shard that has had such a loss, and each scrub compare the record with the rows, and a read that meets a hole asks the leader.

## The decisions

### The fence

| Option | Verdict |
|---|---|
| A command that fences single payloads, with a row for each | Not built: an entry for each pass and shard, and rows that must be collected |
| **The fence of the whole segment, which `ReleaseSegments` already commits** | A quiescent segment needs no new reference anyway. One entry covers all such segments of a holder, for ever, so a wave over old segments needs none. |

With that fence, the references to a segment only shrink. Any one committed state is thus a proof, and the holder needs no call to the leader. "Flushed" means the log of the holder, not its index:
a restart applies the log again, and an accepted loss keeps the log of each survivor. A wait for the index would add 5 to 15 s.

### Finding the payloads

| Option | Verdict |
|---|---|
| Look up all payloads of a segment whenever its garbage grows, as the prototype did | At steps of 2%, 50 lookups for each freed payload: 41,000/s on a node, in an index that does not fit in memory |
| A replicated table of dropped copies | Not built: three more rows on five replicas for each overwrite of a large state |
| **Apply reports its dropped copies in memory; the compactor requests a search for the rest** | One lookup for each freed payload. The reports prove nothing, so they may be lost or wrong. |

### The record

| Option | Verdict |
|---|---|
| Rows in the index | They need a flush before each hole, and are lost with an index, which would turn all holes into damage |
| A file beside the segment | A second name to create, sync, rename and erase in step with the first |
| A frame appended for each pass | 4 KiB for each pass, up to 2.4% of the freed bytes |
| **Two blocks after the directory with a bitmap, overwritten in turn** | 8 KiB for each segment. It is copied, rolled back and deleted with its holes. |

No bitmap stays in memory: a reader loads the record only after a failed checksum. A start reads the records of the files that are sparse, and counts a hole as free only if the file system agrees.
Holes are not synced. If a power loss or a copy of the file has undone them, the next pass proves them again.

## Results

Five nodes on one machine, development builds, and one run for each figure. Other work used the machine, so the counts are reliable and the times are not.

| Wave | Freed 75% after | Written for each freed byte | Compacted for each freed byte |
|---|---|---|---|
| 1.8 GB of files of about 167 kB on the disk model, with acfe92bb (an earlier measurement) | 51 to 53 s | 2.2 | |
| The same with holes, at 400 turns/s | 9 s, when the migration ends: 201 MB/s | 0.25 | 0.07 |
| The same with all changes below, and with pipelined read-backs | 12 s, when the migration ends: 151 MB/s | 0.03 | 0.02 |
| `tiermem-bench wave --wave-size 2GB --rate 800`, with holes from 32 KiB | 35 s on the last node, 23 s after its migration | | 1.43 |
| The same with the two changes below, and with pipelined read-backs | 14 s on the last node, when its migration ends: 136 MB/s | | 0.03 |

**The row with 1.43 was a wrong guess: that holes for large payloads suffice.** Its sizes are log-normal, and 3% of the bytes are in files below 32 KiB. Their two surplus copies share the segments of the
warm ones, so with the padding of batches a segment starts with 9% of garbage. Holes shrank the segments, which raised that share to 13%, and compaction then wrote 45 MB to free 6.
Now a search frees payloads from 12 KiB, and the tolerated garbage refers to the size with the holes, up to twice the size without them. Their separate gains were not measured.

The last run still fails two gates. Its slowest node has 24.1 of the required 27.8 MB/s, which is the rate of its migration. Its cost ratio is 1.22, with 1.65 GB of garbage before the wave and 1.73 GB after it.

The model has 1.6 million states with six entries, and no counterexample. Without any one of its eleven rules, it finds one. Each planted bug fails a scenario or a test of the segment store.
A quarter of the seeds write files between large records. Two rounds of the chaos run punched over 50 MiB each, with all kinds of fault.

## The cost on 300 nodes

| Recipient | Requests |
|---|---|
| The control group, the archive | None |
| A shard leader | One `ReleaseSegments` from a holder, if its fence lacks a segment with dropped copies; none for old segments. At most one is in flight for each shard and holder. One `ReportFreedCopy` for each group of a read that meets a hole. |
| The local disk | At most 64 passes a second, each with the read of a directory and one synced block; one `fallocate` for each hole |

While a shard has no leader, its unfenced segments get ten passes in about 50 s, and are then left to the compactor. A failure on one shard delays no other.

## Zero fill

A small batch that extends its file is preceded by as many zeros, unless the file is reused. Only files of half the full segment size were retained, but a node with under 2 GB closes its segments
earlier than that. In the run on the disk model, the writes thus rose from 43 to 70 MB/s once the files of the import had been used up, for 26 MB/s of copies. Now a file above 1 MiB is retained too,
while the node writes small batches. The same run then wrote 52 MB/s in its last 25 s, instead of 72; that build also had other changes of the data path. The framing and the alignment of batches are unchanged.
