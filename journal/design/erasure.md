# Erasure

## Problem

A deletion only removed rows. Reading the code showed where the bytes and names stayed:

| Place | Until |
|---|---|
| Segments and packs | Compaction, which leaves 8% of garbage in segments for ever |
| Spare and reused segment files | Their expiry or the close of the new segment; for ever after a crash |
| Index tables | A compaction reaches them |
| The Raft log | 8 MiB of later entries; then in the files that raft-engine keeps for reuse |
| Recorded results of refused requests | The end of the deduplication window; their messages quote names |
| Keyspaces of replaced snapshots and of split parents | Their background removal |
| The `quarantine` directory | The next corruption |
| The move history of the DRAM tier | Its eviction |

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| A key for each group, which is destroyed | Names are index keys and must sort. The keys would need erasure themselves, and each turn would pay for encryption. |
| Rewrite every file that has garbage | Rewrites most of the archive each day. |
| A coordinator that runs phases across the cluster | One node that is down blocks all, and the deletions of all shards meet in one place. |
| Each shard drives its members | A node would rewrite its index once for each shard, and former members would be missed. |
| **Each node runs passes by itself, and shard leaders erase packs** | One rewrite of the index for each pass. The command only polls all nodes. |

## Finding the files

The index has no row for a dead payload, but each file lists the group of every payload. A segment is
rewritten if it names a group that does not exist. That misses a group that was deleted and created
again, so a shard also records a hash of each deletion until all members and the archive have
confirmed it. The files of the successor are then rewritten once too, which is simpler than telling
the two apart. Known gap: a member whose disk is rolled back to before an erasure that it has
confirmed finds only the groups that are still absent.

Packs are found by listing the archive, not from file rows. After a split, or an abandoned upload, a
pack with deleted bytes has no row in the shard that deleted them.

Erasure only asks for evacuation and waits. The existing code deletes files, so the deletion rule
has no second implementation.

A deleted object is recorded under its group too; see `caveat-review.md`. Since then, a file of a group
that exists is rewritten only if it has a dead payload of that group.

## The log

raft-engine can rewrite both its queues, but it keeps the purged files for reuse, and a reused file
keeps its old tail until it is closed. Turning reuse off would change the write path of every turn.
The purge deletes the waiting files before and after the rewrite instead. The engine then logs one
error for each and creates a new file. The log keeps the last truncated entry for its term, so a pass
first commits an entry without names.

## What the tests showed

- The pack step first emptied 8 packs at a time. In the simulation, under one client and a 15 s
  deadline, 61 packs were still left after 120 s, because a pack takes seconds to be released however
  small it is. With 128 at a time, and a listing in place of one GET for each, the test passes.
- Names in keys are stored with each byte raised by one, so a search for the plain text finds no
  group name at all. The test searches both forms.
- The first version of the test expected the markers of a deleted namespace in segments and packs
  after the deletion. They had gone already, since no other data shared their files. It now checks
  before the deletion, and after a first erasure has moved the rows to the compressed level.
- Each of the three tests on real processes, with 5 nodes and 2.5 MB of data, took under 35 s on a
  shared machine. The cost of a pass on a large index or during a benchmark has not been measured.
- An independent reading found three places in which a deleted group stayed; see
  `independent-check.md`.

## Late uploads

`erase` could return before a PUT of a deposed leader had reached the archive. Three new scenarios, with
a PUT that takes up to 100 s, all found the group in the archive after the erasure: after a restart of
the leader, after a split, and with no fault but a retry that overtook the first request.

| Option | Verdict |
|---|---|
| Wait for a grace period | No time bounds a request that the archive has received. |
| Sweep more often | It shortens the leak, but the command still reports too early. |
| Keep the attempt open until its PUT is fenced | The pass of each node waits for open attempts, so an outage of the archive would delay the erasure of disks. |
| **Record each name first, and occupy it with an empty object** | Uploads were already conditional, so the archive itself refuses the late PUT. |

The price is two log entries for each pack, and one empty object and one row for each unanswered upload.
A leader fences before it uploads again, so an outage leaves only as many as were in flight. The three
scenarios then passed on 17 of 17 seeds.

## Boundaries

A boundary was a group key, so it kept a namespace name for ever, also for a split between two namespaces.

| Option | Verdict |
|---|---|
| Move the boundary on erasure | It hands keys from one shard to another, which needs a merge protocol for version counters, request results and releases. |
| A 16-byte digest in front of each key, and the names behind it | 12 more bytes in every row, and a cryptographic hash for each request. |
| **Compare keys with boundaries without their namespace name** | Keys do not change. Two namespaces with one hash are divided at the same group name, so a scan skips the part that it does not own. |

An ordered listing needs a bound of group names, so some text must stay. Of the positions within 10% of the
middle, a split takes the one with the shortest separator: `b` between `alice@example.com` and
`bob@example.com`.

That still kept `carol@example.com/3` when the groups of one user spanned the middle, which takes only 20% of
the weight, and in a split by load only two busy groups. Each character beyond four now costs as much as 5% of
imbalance, so any position between 10% and 90% wins if it saves more than six characters. The price is an
uneven split, and sometimes a second one.

What remains: the tenant, and a prefix of at most 10 characters, or 6 more than the shortest separator between
10% and 90%. If the groups of one user are 80% of a shard, which repeated splits can bring about, every useful
boundary begins with their common text. No encoding avoids that: every string between two names has their common
prefix, and a hash or cipher that routers can compare with names gives the bound away in a binary search. Only
hash order within a namespace (no ordered listing) or moving the boundary (a merge protocol) would.

A fixed limit on the length was rejected: names such as `conversation-17` would never split, and the first characters
would still stay. So the leak remains, and `tiermem erase ADDRESS` reports a prefix that no remaining group has.

## Overlapping calls

In the [independent check](independent-check.md), eight overlapping calls took up to 309 s, although their data was gone after at
most 65 s. A call waited until the archive had reached the *current* forced count of each shard, which every later pass raises. It now
keeps the counts that it sees at the first poll after its own pass. A shard that appears later, as after a split, gets its count then.
