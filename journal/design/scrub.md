# Scrubbing the index, the Raft log and packs

## Problem

Only segments were scrubbed. Damage elsewhere was found by a read, a compaction or a restart, so a
cold index table or an idle log could stay damaged until a power cut needed it. It then counted as
one of the two disks that a shard may lose.

## Index

lsm-tree stores an XXH3 of each table in its manifest, and never checks it. The scrub hashes each
file and compares. Scanning all rows was the other option: it checks only data blocks, because
filters and block indexes are pinned in memory, and it reads through two caches. The files are read
with `O_DIRECT` for the same reason. One table is pinned at a time, so a slow scrub keeps no
obsolete files.

## Raft log

| Option | Verdict |
|---|---|
| Load the live entries again | Misses the batches that recovery also parses, and reads from the page cache. |
| `Engine::consistency_check` | Needs a closed directory, and its reader skips the checksum of entries. |
| A file system wrapper that hashes each write | Adds work to every write, and has no checksum for files of an earlier boot. |
| **Parse the batches** | About 30 lines that depend on the file format of raft-engine. |

The end of the last file cannot be found by parsing: it is preallocated or reused, so damage looks
like the end. An event listener records the written length of each file. A test flips every written
byte of a file in turn, and each flip is found. That test also guards the dependency on the format.

## Repair of metadata

The node discards its index and log and catches up, as it does when a read finds damage. Doing that
at once would let a scrub stop a shard that runs well with two members down. So the node waits until
every leader reports five active voters, and `status` shows the damage until then. The check is not
atomic: several damaged nodes could pass it together. Random start times and retry jitter make that
unlikely, and nothing more.

## Packs

A full read of 1.67 TB in 30 days is 56 GB and about 17,000 GETs a day, at 4 MiB for each GET and one
for each directory. The default limits are just above that. A missing pack is far cheaper to find: a
listing costs one request for a thousand packs, so it runs daily.

The progress of a pass is a row in the index of the leader's node. A replicated cursor would cost a
Raft entry for each pack. A random start, as for segments, gives no bound when a pass takes weeks.
With a local cursor, a new leader reads packs again and skips none.

Two faults appeared once the scrub marked packs without a reader:

- One corrupt payload failed the GET of all its neighbors, so repair saved none of them. A failed
  fetch is now split in halves.
- Repair fetched an unrepairable payload again every second. The pause now doubles up to an hour. I
  first blamed the 16 GETs a minute that remained on demotions. They were mostly the scrub itself,
  reading the new pack of the saved payloads.

After a split, both halves read the packs that they share, because each must mark its own rows.

## The segment check

It polled every shard each 200 ms for ever. It now sleeps until a replica is opened or its members
change, and polls only while a check fails.

That alone does not bring an idle node under 2% of a core. Five idle nodes with ten shards used 3.0
to 4.3% each over 30 s, in the development profile and on a heavily overloaded shared machine. The
profile is flat: thread wake-ups, timers and socket writes lead it, and no function of `holder` is
among the first 24. There is no measurement from before the change.
