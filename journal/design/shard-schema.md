# The schema of a shard

## Problem

Five replicas apply every commit, so apply time counts five times against the CPU of a turn. A node
holds 50 million entries, with a target of 150 B of disk each. No operation may cost more because its
group or trace is large, and no delayed or duplicated command may make a deleted file live again.
`crates/tiermem-shard/src/keys.rs` has the resulting row layout.

Only the chosen schema was built. The alternatives below were rejected by counting rows, not by
measurement.

## The payload table is the version log

A migration needs "all payloads of this group written after version V".

| Option | Cost |
|---|---|
| Locations in the object row, and a separate log of (version, name) | As many rows, but a migration rewrites object rows, and reads one for each log entry. |
| No log; rescan the group in each catch-up round | No extra row, but each round costs the size of the group. |
| Payload rows keyed by (group, version, ordinal) (chosen) | Catch-up is one scan. An overwrite deletes the old row, so the log needs no compaction. |

The price is one more point read for each value that is read or overwritten. An object row keeps the
sizes of its payloads, so a byte range of a 1 GiB value reads only the payload rows that it returns.
Trace chunks are keyed by their end offset, so "last 10" and "from offset N" are both one forward
scan: 10 of 2,000 records read 23 rows.

## Reference counts and fences, not a reverse index

A reverse index (file, payload) would answer "what is in this file" directly, but adds three rows to
each payload: 15 more writes on the common commit, which has 15. A count for each file adds 3 to 6,
and commits in one transaction share them. Repair and compaction pay instead: they must find the
payloads of a file from its own directory, or by a scan that its version range narrows.

A count of zero does not permit deletion, because a commit that names the file may still be in
flight. A release is therefore "no references, and fenced".

The first design kept one fence for each node. Two orders of commands break it:

- A removed node fences boot 2. A delayed request of boot 1 replaces that fence, since boot IDs have
  no order. The node is added again in boot 2, and a delayed commit references a deleted segment.
- Boot 2 releases the segments of boot 1, relying only on its own `Rejoin`. If a `Rejoin` of boot 1
  could still be applied, they would take references again.

Fences are now keyed by (node, boot) and merged by union, and releasing a segment of an ended boot
stores a total fence for that boot. Safety then needs no assumption about the order of membership
changes. The rows are never removed: one of about 50 B for each boot of each holder.

## Which copies count

Counting locations is not enough: dropping three local copies beside a damaged pack leaves a valid
list and no data. A relocation must also not lower the redundancy of the undamaged copies on members.
"Must not lower", rather than "must be three", lets a repair replace one bad copy of two.

A copy whose holder has restarted and not yet checked its segments may or may not exist. Counting it
lets a relocation drop the archive copy in its favor. Not counting it lets a relocation drop it when it
is the last one. Apply compares both counts.

## Deletion

Object keys contain the creation version of their group, and chunk keys that of their trace, so a
successor never scans the rows of its predecessor. A write removes up to 128 such rows itself and
queues the rest. While no namespace deletion is queued, a commit skips the namespace row. The garbage
queue, the request results and the due-time index are consumed from the front, so the shard row keeps
a cursor into each, above the tombstones.

[The cost of apply](apply-cost.md) has later changes: trace tails, request buckets and bounded range deletions.

## Measurements

`cargo run --release -p tiermem-shard --example measure_apply`, on the LSM index. The machine (AMD
EPYC, 32 cores) was shared, with a load average of 22 to 37. The commit overwrites two objects and
appends two records. CPU is that of the applying thread, without flushes and compactions. Its range
covers two or three runs; the parts are wall-clock times of one run.

| Groups | Commits in a transaction | CPU | Point reads | Writes |
|---|---|---|---|---|
| 100 | 1 | 43-55 us | 14 in 19 us | 15 in 11 us |
| 100 | 16 | 46 us | 10.3 in 18 us | 11.3 in 12 us |
| 20,000 | 1 | 69-90 us | 17 in 47 us | 18 in 12 us |
| 20,000 | 16 | 71-77 us | 10.5 in 41 us | 11.5 in 11 us |

About 13 us is the state machine. The rest is the index; with 100 groups, a profile is led by `memcmp`
and skip list searches. I expected batching to save a quarter, as it does in row count, but it saved
little or nothing: the shared rows (shard, files) are apparently the cheap ones. Five replicas spend
about 220 us on one commit, so this misses the budget of 300 us for a whole turn. The next steps are a
cache of recently written rows above the index, and a cheaper memtable; neither has been tried.

An object with one payload and three local copies has 212 B of rows, and takes 75 B in an LZ4 table
(200,000 objects, one commit each, request results expired). Prefix truncation alone gives 173 B, which
is what an uncompressed level 0 holds. All copies were on the same three boots, which favors compression.
Removing 4,096 request results takes 7 ms, or 1.8 us for each commit.

## Tests

A property test compares commits, reads and listings with a model, under delayed and duplicated
commands, restarts and releases. Its first version passed with the fence check removed: its segments
lived too long to lose all references while a commit was delayed. It now rotates them often, and
fails without that check.

## Format version 3

Version 2 data still opened after the new commands and tables, so keeping that number was an option. But a shard boundary no longer
holds a namespace name, and old and new boundaries in one namespace sort wrongly: a deliberate mix made `erase` hang. No format is
released, so version 3 refuses version 2 instead of converting it.
