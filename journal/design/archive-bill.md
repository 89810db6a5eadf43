# The cost of archive requests

## Problem

All requests may cost 1% of the storage bill: $190 a month for 300 nodes, 2,000 shards and 500 TB. The projection had counted
only full packs, for $15. `journal/design/pack-inventory.md` had removed the frequent listings, but three other kinds were large:

| Kind | Before, computed | Change | After |
|---|---|---|---|
| Latency probes | One a second on each node: $311 | Every 9 s while samples are within 1.5x of the median | $35 |
| Small packs | Uploads are due every 5.6 minutes, and each repack alone: $77, and up to $104 | After a burst of 16, one pack under 8 MiB in 30 minutes | $30 |
| Scrub | A directory and four ranges for each pack: $73 | One GET | $15 |

`archive_bill` in the scenarios runs one shard at its share of the load, and counts. It measured one PUT in 30 minutes, which would be $14. Its payloads are too small
to fill packs or to make a compaction pay, so the projection assumes that each byte is uploaded twice, and that the first packs are deleted.
[Scaling](../../docs/reference/scaling.md#archive-requests) has the table: 0.66% without backups, and 1.09% with them.

## Small packs

| Option | Verdict |
|---|---|
| A coarser grid of due times | Uploads start up to 30 minutes early, also in a wave, and repacks are not on that grid. |
| Leave the groups due until enough bytes wait | Each pass evaluates them again, and `status` shows a backlog. |
| **A token bucket, and a later due time in the log** | Chosen. Large passes, imports, pins and a tier under pressure never wait. |

## Packs that reappear

A proxy can send a PUT again after the service has answered it. If that follows the DELETE, only the daily listing found the pack.

| Option | Verdict |
|---|---|
| A tombstone instead of every DELETE | It prevents the replay, but leaves an empty object for every pack, and fails on a service that ignores the precondition. |
| Multipart uploads | An abort fences them, but each pack takes three requests, and a further permission. |
| A key for each pack, kept only in the index | It alone is safe on any service, but packs would no longer be readable without the index. |
| **Record removed packs, and send HEAD requests** | Chosen: at 12 ages that double from 30 s, and in each erasure, for $18. |

This detects and does not prevent. A pack that reappears at some age is found by twice that age, or by the next `erase`.
