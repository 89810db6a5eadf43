# Splitting shards online

## The problem

A shard was a fixed key range. One namespace therefore never had more than one leader and five nodes,
and a cluster created with 10 shards could not use more than 50 nodes. The hard part is not the range
but the rows that are not keyed by group: the live bytes of each file, the usage, the group count of
each namespace, the request results, the due-time index and the garbage queue. None of them can be
divided without reading every payload row, and a shard has millions.

## Options

Only the last was built. The others were rejected on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Copy the upper rows while applying the entry | The event loop of five nodes stops for a time that grows with the shard. |
| Both halves share one key prefix, and filter by range | The derived rows still need a recount before either half may release a file. Snapshots and the removal of a replica would have to know each table. |
| Mirror the upper rows in replicated steps, then switch | Every write needs a second path that classifies its rows and derives the counters of the child. That ties the split to the row layout, which changed during this work. |
| Move the boundary down group by group | A group may have a million objects, and every query would need two sources. |
| **Both halves start as the whole state** | Chosen. |

With the whole state in both halves, inheritance needs no code: the counter, the request results and
floor, the fences and the queued garbage are simply there. Each half treats the other's groups like a
deleted namespace: hidden at once, removed by `CollectGarbage`. File references only ever err on the
high side, which delays a release and nothing else.

The copy is made constant-time by the host, which knows nothing of the rows. It freezes the key prefix
of the parent, and gives each half an empty prefix on top, with explicit tombstones. After the trim, each
node merges the remaining rows in steps of 256 and deletes the frozen prefix.

The price, for a shard of N rows on each replica, is about 4 N index writes: tombstones, copies, the
removal of the tombstones and that of the frozen rows. Keeping the parent in place would halve that, but
each of its writes would have to push old values to the child. Until the merge ends, a read that misses
the top prefix takes a second lookup.

## Who decides

The control group only reserves the ID and records the key. The parent's log decides, so a split needs
no agreement between two Raft groups. Because a shard keeps its ID and start key, a split is one fact,
"this ID starts at this key", and such facts merge in any order. A replica adds the fact to its own map
when it applies the entry, and clients learn it from there while the control group is down.

## Shared packs

The first design had the parent own its packs and poll the children. A pack that only the child uses
would then be polled for ever. Now every shard asks all descendants of its oldest ancestor after its own
release, and the last one deletes. Each reply names the end of the range for which it holds, so an
unknown split cannot leave a gap. Each half sees the other's bytes as garbage, so compaction separates
most shared packs in time, at the cost of one rewrite. That cost was later removed; see [scale.md](scale.md#growing-from-5-to-300-on-vms).

## What failed

- **Reads.** I believed that the read plan checked the range. It did not, and 7 of the first 150 seeds
  broke linearizability: the parent answered from its frozen copy of a group. All 15 directed scenarios
  had passed.
- **Empty children.** A replica that skips the entry through a snapshot has an empty child, and three
  empty replicas are no quorum. I had foreseen that, and let an empty child download from a candidate.
  A seed then found a child that kept its leader, with two skipped replicas and one wiped disk: the
  leader could not offer snapshots, and there was no candidate. Now the download starts from any sender
  after a second. Only a disk that is older than the shard may do so, so that three wiped disks still
  need `--accept-data-loss`.
- **A stale ancestor.** The check of shared packs first used any applied state, since a release is
  permanent. But a deposed leader of an ancestor still covers the keys of a grandchild, and has no row
  for a younger pack. Reading the code found this; the check now confirms the leadership.
- **Trimming at full speed.** See below.

## Latency during a split

`cargo test -p tiermem --test cluster measure_latency -- --ignored --nocapture` fills one namespace with
groups of 10 objects (22 rows a group), and splits it in the middle while one client on each side reads
and commits. All figures are single runs of the dev profile, with five nodes on one machine. Each cell
is p50 / p99 / max of a turn in milliseconds, for the upper half.

| Groups | Before | The second of the split | The next 20 s | Trimmed after |
|---|---|---|---|---|
| **1,024 rows an entry; a shared 32-core machine with a load near 50** | | | | |
| 1,000 | 12 / 27 / 34 | 13 / 120 / 271 | 9 / 27 / 40 | 0.9 s |
| 10,000 | 11 / 25 / 40 | 24 / 64 / 76 | 14 / 93 / 204 | 4.6 s |
| 100,000 | 8 / 29 / 52 | 12 / 65 / 73 | 77 / 176 / 218 | 88 s |
| **128 rows an entry; a virtual machine with 8 cores** | | | | |
| 1,000 | 7 / 12 / 16 | 9 / 29 / 77 | 8 / 16 / 36 | 1.1 s |
| 10,000 | 7 / 15 / 21 | 10 / 35 / 45 | 7 / 44 / 64 | 9.7 s |
| 100,000 | 6 / 12 / 15 | 8 / 27 / 46 | 18 / 58 / 82 | over 120 s |
| **The same, with the group in the due-time cursor (the product)** | | | | |
| 1,000 | 4 / 6 / 12 | 6 / 20 / 75 | 4 / 7 / 19 | 0.8 s |
| 10,000 | 4 / 8 / 14 | 5 / 20 / 38 | 5 / 16 / 52 | 5.1 s |
| 100,000 | 4 / 5 / 16 | 11 / 38 / 152 | 7 / 31 / 53 | 62 s |

The slowest turn of a split waits for one index flush and one election. It took 38 to 287 ms over all
runs (287 in an earlier run of the second variant), with no steady trend by size. I attribute the spread
to the unflushed rows of the preceding load, but did not measure that apart.

At first the trim grew faster than the shard. Turns wait behind each entry, so I first made the entries
smaller. But the time for each entry also rose with the size. Due times are rounded, so thousands of
groups share one, and the cursor of the due-time index held only a time: each entry stepped over the
tombstones of all groups trimmed so far. The cursor now includes the group.

## Checks

- The random simulation ran 12,500 seeds with 20,608 splits, and failed once, on the child with a leader
  and no quorum. After the fix, 4,800 other seeds with 7,652 splits passed.
- Four chaos runs of 3 minutes had 65 splits among their faults. 14 rounds passed. One did not count as
  healthy, because a stale message had left an empty replica on a node that the shard had moved off. Such
  a replica is now dropped after 5 s if it has no vote. Two further runs, with 23 splits, passed all 6 rounds.

## Limits

- A shard splits again only after its trim, so a shard that is both huge and busy spreads slowly.
- The default limits are estimates from the target size of a cluster, and were not tuned.
- Shards never merge.

## A shard that another node has just returned

On two cores, a test split a shard and at once split the child by its ID. The second call reached a node whose map was one heartbeat
old, and failed with "names no data shard". The node now waits up to 3 s for an unknown ID, and reports an open split as retryable.
