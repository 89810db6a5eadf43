# Backups in the bucket

## The problem

The bucket held payloads without names. With the disks of all nodes, a cluster lost its index, and so also
everything in the archive. `export` copies every byte, and cannot run each quarter of an hour. The constraints were
a loss of at most 15 minutes, requests below 1% of the storage bill with 2,000 shards, no scan of an unchanged shard,
and the deadline of erasure.

## Finding the changed rows

| Option | Result |
|---|---|
| Scan and compare with the last backup | Reads millions of rows every 10 minutes for one changed group |
| Ship the Raft log | A restore replays commands that name nodes and segments, and every old command must keep its effect for as long as a backup exists |
| A table of changed keys on all replicas | Survives a change of leader, but adds index writes to every commit on five nodes |
| A log of keys in the DRAM of the leader (chosen) | A commit appends a few hundred bytes. A new leader, or more than 32 MiB of keys, costs one full copy of the rows; payload copies are reused |

Rows are copied without being understood, except those that name segments or derive from locations. A new table
thus needs no code here.

## Payloads that are not archived

Uploading them early as normal packs would add a relocation to the log for each payload, and create small packs
that are mostly garbage within minutes. They go into separate packs that only the rows of the backup name. A restore
turns those into normal packs by giving them file rows, so it copies nothing.

A snapshot needs its payloads until they are copied, which would hold segments for minutes. Up to four rounds
therefore copy payloads before the snapshot, as a live migration copies pages, and only the last round holds any.

| PUTs for a changed shard | Result |
|---|---|
| 3: payloads, rows, manifest | $130 a month for 2,000 shards that all change every 10 minutes |
| 2: the last rows share the object of the manifest (chosen) | $86 |
| 1 | A restored shard would keep the object for its payloads, and with it names that erasure cannot find |

All other requests project to $125, so the total of about 1.1% misses the target. An interval of 13.5 minutes would
just meet it, but leave 90 s for a backup and its retries, while a full one of 10 million objects took 63 s on an
overloaded machine. The limit of 15 minutes has priority.

## Pinning packs

A grace period fails when backups stall for longer than it, or when a clock jumps. A list of packs for each backup
is as large as the pack table. Instead, a backup takes its number from the shard counter, and a pack that loses its
last reference is stamped with that counter. One comparison then decides whether a retained backup can need it.
The clock only decides when the expiry of a *replaced* backup is proposed.

Two deadlocks followed. A full archive refuses the backup that would release the packs that fill it, so a shard
drops its last backup, but only if that one pins deleted packs or blocks an erasure. And erasure handled 128 packs at
a time, so it would have waited one retention for each batch; it now empties all packs first and then unpins them.

## Splits

The parent keeps its backups until every shard in their range has a later one. A restore loads the backup of the
ancestor and repeats the split. A child continues the counter of its parent, so numbers order the candidates
without a clock.

The first version read only the newest manifest of each shard. The scripted test of splits and 36 random seeds
passed. Five of 1,500 seeds failed: the parent had a new, narrower backup while the child had none. A restore now
reads the newest manifest of each chain. A sixth seed showed a fault of the check: a TTL below one second had
correctly ended in the restored cluster.

## The restore

- Each replica loads its rows from the bucket by itself, with deterministic conversions, so no snapshot crosses
  the network. The coordinator keeps no state, and repeating the command resumes it.
- The nodes start as boots without payloads. The existing repair then brings warm groups back to NVMe.
- All checks precede the first write to the archive, so that a refused restore does not affect its source.
- Counters jump by 2^40, and a marker in the bucket records the jump. Without it, a second restore before the
  first new backup would reuse versions.
- Request results are not backed up, because those of the lost minutes would be missing anyway. The request floor
  rises instead, and refuses every earlier ID.
- The map is at least as new as each manifest, and later deletions of tenants are replayed. Otherwise a new tenant
  with the same name could read the old data.

## Clones

A clone with its own cluster ID would need two prefixes in every location, and its source would not know of it.
A clone is instead a [copy](cluster-copies.md) that can never take the ownership. Its claim holds the deletions of the
source. That also holds erasure, which no design avoids: the clone reads the bytes that the erasure must remove.

## Wrong guesses

- Bit 31 of the pack ordinal was to mark backup objects, but copies use it. The kind is in bits 29 and 30.
- A payload without a location was taken for a lost one. It is inline, so its bytes are a row of the backup.
