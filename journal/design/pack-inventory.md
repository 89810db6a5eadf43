# Finding packs without listings

## The problem

One erasure sent 16 LISTs with 4 shards of one ancestor, and 256 with 16: each shard listed all its
relatives, and again at each poll. Each shard also listed itself every 10 minutes and after every failure:
288,000 listings a day for 2,000 shards. Erasure then read the directory of every pack, so one pack in an
offline storage class blocked the erasure of a group that was never archived.

## Why the rows were not enough

1. An upload was forgotten when it ended, and its pack got a row only with its references. The entry that
   ends an upload now creates the row, so no entry is added.
2. After a split, a shard drops its row of a shared pack that still holds its dead payloads. Keeping the row
   would not help data of format 3, so a shard reads the rows of its relatives through peer calls.
3. Two shards could both drop their rows without deleting the pack, if a read had it pinned on the node of
   the first. The listing had hidden that. The pinning node now makes the caller retry.
4. Orphans of format 3 have no row. Each shard lists once and records that; children inherit the record,
   and erasure waits for it.

The peer calls still grow with the square of the relatives, as those before the deletion of a shared pack do.

## Which packs to read

| Option | Result |
|---|---|
| Skip packs without garbage | Any unrelated overwrite makes an offline pack block again |
| Store the group keys of each pack | Keeps the names of erased groups in the index |
| Store 32-bit hashes of groups and namespaces (chosen) | At most 10 bytes for each group in a pack; a collision costs one GET |

The same erasures now send no LIST. Listings remain in the daily scrub, within its request budget.

## Late uploads

A tombstone fences a PUT only if the service decides `If-None-Match` atomically with the write. We held a
conditional PUT to MinIO (2025-01-20) at half its body and sent the tombstone: it waited the 3 s until the PUT
ended, and got 412. So MinIO locks the key, which is as safe as a check at completion.

A client cannot fence a plain PUT on a service that does neither. A multipart upload could be aborted, but
takes three requests for each pack. A grace period would prove nothing. So erasure checks the newest
tombstones with HEAD requests, which covers every PUT that has taken effect by then, and the leader repeats
the check at doubling intervals for those that take effect later. `archive-bill.md` extends that to deleted packs.
