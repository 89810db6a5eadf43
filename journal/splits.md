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
most shared packs in time, at the cost of one rewrite.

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

