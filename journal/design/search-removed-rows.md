# Index pages that outlive removals

## Problem

The entry that removed a document dropped its stored page of about 1,100 vectors, and the page came back after 300 s. Meanwhile each search had a copy in DRAM, which the 17th removal
between two searches invalidated. The search then rebuilt it from 4 MiB of documents. With 50,000 vectors of 768 dimensions, 17 overwrites raised a search from 6 to 228 ms. After 0.5% of a million
were overwritten, every page was gone, and searches timed out.

## Where a removal is recorded

| Option | Result |
|---|---|
| Nowhere: a search compares a changed page with the payload rows | About 0.8 ms for each changed page (estimated from 15 ms for 20,000 rows). 17 overwrites would triple a search of 50,000 vectors. |
| A bitmap in the directory row | The state machine does not have the page, so it would have to count up to 4,096 payload rows for each removal, on five replicas. Storing the row number in each payload row would rewrite all of them with each page. |
| A table with one row for each removal | One more table in splits, backups, repairs and garbage collection |
| **The removed slots in the directory row, and a bitmap in the scan** | A removal appends 2 to 5 bytes to a row that it already had to read. The row is bounded, because a page is dropped once over half of it is removed. |

A page in DRAM for the newest documents keeps the list of its slots. After more than 16 removals, a search compares that with the payload rows, and no longer rebuilds the page.

## Pages beside writers

A page write was refused after any removal in its group since the pages were built. That never ends under steady overwrites. `ReplaceSearchPages` carries the slots of all rows, and the replicas look them up
if the group has had a removal. In a group with removals, an entry ends with the page that reaches 4,096 rows, which bounds that work.

## Erasure

A page has the terms, the attributes, the name and the quantized vector of a removed row, and its centroid depends on that vector. Deleting an object must also erase its earlier values, and no row says in which pages they are.

| Option | Result |
|---|---|
| A deletion drops all pages with removed rows | Only overwrites would be fast. Deletions and TTLs are as common. |
| The writer replaces such pages after a fixed delay | It rewrites a whole index every few minutes, and `erase` still needs its own step. |
| Filter the rows of a page without its documents | The centroid would have to be computed from the codes, so a page would depend on its history. |
| **A step of the erasure pass, as for trimmed records** | Pages are rewritten only as often as the segments and packs around them. |

A deletion stores the removal count of its group. A page with an earlier removal may have deleted data. Three rules make the step sufficient:

- No such page is added. A page that was built before a deletion, and has a removed row, is refused.
- The entry that removes such a page records a new deletion, since a pass may have confirmed the first one while the page was live.
- The collection of a hidden range drops pages as before. A pass waits for that collection only after its rewrites, so a page with such a row would have outlived `erase`.

The leader tries to replace the pages of one entry in each call, and drops those that remain. A failure, a full quota or archived documents therefore slow searches down, but delay no erasure.

## Measurements

Exact searches of vectors with 768 dimensions and 4 GiB of DRAM, on five nodes that share 4 vCPUs of a busy machine, built without LTO. All hits equaled a brute-force ranking. The target is 1.5 times an unchanged group.
"Before" is acfe92bb, from an earlier run of the same script. The searches after 16 and 17 overwrites are the median of three.

| ms | Unchanged | After 16 overwrites | After 17 | First search after 0.5% | Later ones |
|---|---|---|---|---|---|
| 50,000, before | 6 | 13 | 228 | | |
| 50,000, one run | 6.6 | 9.4 | 8.6 | 7.8 | 6.2 |
| A million, before | 147 | 179 | 1,900 | A timeout | |
| A million, two runs | 67, 73 | 80, 89 | **783, 757** | **789, 807** | 77, 67 |

**The target is missed at a million.** In both runs the writer had not stored the whole index when the searches began, and in the second about half. After more than 16 removals, a search scans the payload rows of all
documents without a stored page, which by the code is that time. A million vectors with a complete stored index have not been measured.

The writer stored only 2 MB/s, one entry in two seconds, beside a busy core. By the code, each entry makes the group due, and the writer then waits for a migration that scans a million rows. Those runs limited every entry to 4,096 rows,
a quarter of its earlier size. The limit now applies only to groups with removals; that change has not been timed. To try: let the writer finish before its group becomes due, and pass the removed slots from apply to the layout.

## Cost on 300 nodes

Nothing goes to the control group. A removal adds no request. A replacement costs two log entries and three copies for about four pages, and rewrites at most 3 rows of 1.15 bytes a dimension for each removal.
The scan for erasable pages shares the scan of the group rows for trimmed payloads. The passes of all five members call the leader, which serves them one at a time, so each page is replaced once.
A replacement reads nothing from the archive. A failed call is repeated once as a drop, and then ends the calls for that shard until the pass retries. Finished replacements are kept.
