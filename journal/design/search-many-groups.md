# Searches of many small groups, and of archived ones

## Problem

A returning user searches all conversations, each a group with a few vectors. For 5,000 groups of five vectors of 768 dimensions, the first search took 15 s from the archive and 0.8 s from NVMe.
Each group took its own GET, 48 at a time, and three steps. A large archived group stayed cold: after 44 s of searches, each still took 340 to 470 ms. A search without a ranking opened every group, whatever its limit.

## Options

| Option | Result |
|---|---|
| One index for each namespace, kept on NVMe | Not built. It needs a snapshot across groups and its own placement, splits and erasure, and it costs NVMe space for every idle user. It remains the only answer if each conversation is in another pack. |
| A scheduler that joins small steps by wall time | [It failed](../attempts/search-38-shared-steps.md) on a busy machine. |
| **Batches by rows and bytes** | A step updates the layouts, or lists the documents, of as many groups as have 4,096 rows. Pages are fetched and built in batches of 1 MiB, or of 4 MiB from the archive, sorted by pack and offset. |

A GET counts as 512 KiB of a batch, so scattered groups make more batches, and not larger ones. A page of over 512 KiB stays alone, because concurrent searches share such a fetch.
A window takes its pages in the order of their commits, which is about that of the packs. The layout of a group of up to 16 documents needs no row.

## Promotion

I had expected that a search did not request all documents. It did. But a job promotes 1,000 payloads, and the next one waited for the backoff of the placement loop, which doubles. Two changes, measured only together:

- A group whose job has made progress is evaluated again at once.
- A full job also requests a scan of the group, which promotes all touched payloads in one attempt. Single jobs would take a round trip to the archive each, at least 4 s for 25,000 documents.

## Shards

A search by vector takes the boundaries from the map, and calls up to 8 shards at a time. Each response still names its end, so a split that the map lacks adds a call. This has unit tests, but no timing.
A search with text still passes its statistics from shard to shard, and so loads their pages in sequence.

## Stopping at the limit

A search in name order lists groups until they have `offset + limit` documents, and four times as many in each further round if a filter leaves too few. It skips the later shards too.
Python's `list_namespaces` orders by labels, and the cluster by characters. It listed all groups for that reason. It now merges the pages of the listing with one further listing for each label that a page ends within.

## Measurements

One run each, of a build without LTO, with five nodes on 4 vCPUs of a busy machine. The emulated archive answers in 100 to 200 ms. All hits equaled a brute-force ranking. "Before" is acfe92bb, from an earlier run of the same script.

| First search | Before | After | Target |
|---|---|---|---|
| 1,000 archived groups | 4.0 s | 0.38 s | |
| 5,000 archived groups | 15 s | 1.03 s | 1.5 s |
| 1,000 month-old groups | 78 ms | 40 ms | |
| 5,000 month-old groups | 801 ms | 397 ms beside promotions; 167, 204 and 250 ms on idle nodes | **150 ms, missed** |

| Later searches of one archived group | Before | After |
|---|---|---|
| 25,000 vectors | 306 to 602 ms, and 82% cold after 15 s | 6 ms from 3.9 s after the start of the first search on; a warm group takes 5 ms |
| 5,000 vectors | Not measured | 3.2 ms; a warm group takes 3.1 ms |

These groups were written together, so they share few packs. The month-old search takes about 0.55 s of CPU time on four cores. Its profile is flat: page faults 15%, the rotation of the vectors 8%, their
quantization 5%, and the encoding of the pages, which writes byte by byte, 3%. Stored pages for small groups would remove that work, at one more payload for each group.

## Cost on 300 nodes

Nothing goes to the control group. A search sends one GET for each run of neighbors in a pack, in place of one for each group, and one call to each holder for each batch. Its promotions still read each group once more.
A failed fetch is repeated only for a payload that has moved. The pages of finished batches stay in DRAM for a retry. A group is evaluated again only after its cold bytes have fallen.
