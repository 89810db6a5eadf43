# Search

## Problem

The server could not search. The LangGraph store downloaded 32 MB for a query over 20,000 vectors of 1,536 dimensions, and all
items for a filter. A search must be a linearizable read of one snapshot, and its index must follow migration, repair, quotas,
backups and erasure. Each of those is a source of past bugs, so the design adds no new kind of file, and only one table: the directory of the stored pages.

## Where the fields are

| Option | For | Against |
|---|---|---|
| In the object row | No payload to fetch | Five copies of user data in the index. It is forbidden. |
| A hidden companion object | No change of the commit path | Every deletion, condition and listing must know the pair. |
| A payload of their own | A read of the value fetches no embedding | Twice the payload rows, and two reads for each hit |
| **A prefix of the first payload of the value** | One row and one read. The commit path sees only more bytes. | A read of a small value also fetches its 6 kB embedding from DRAM or disk. |

The prefix is a `SearchFields` message with the name of the object and the Unix time of the write. The payload row has a flag, so the
version log also lists the searchable objects, the *documents*, in the order of their writes.

## Index pages

A page covers the documents in a range of slots. It has their names, times, attributes, postings and quantized vectors, as columns that are used without decoding.

| Option | Result |
|---|---|
| Pages only in DRAM | A first search reads 20,000 payloads and 123 MB, which takes 80 ms at the disk's limit. The target is 50 ms. |
| Stored pages with dead rows, and a rebuild by erasure | Erasure needs a new step that can fail or lag. A first search must compare every row with the index. |
| **Stored pages that apply drops with any of their documents** | Every row of a stored page is live. Erasure sees only one more dead payload. An overwrite costs the later rewrite of a page. |

Cluster version 8 [keeps dead rows after all](search-removed-rows.md).

The leader writes pages in the background, with an entry that changes no version. Documents without a stored page get pages of the same format in DRAM.

## Keeping the pages in DRAM current

BM25 needs the exact set of live documents, or scores would depend on deleted text. Checking only the hits therefore does not suffice.

| Option | Cost of the first search after a write |
|---|---|
| Scan the objects of the group | Every row, about 15 ms for 20,000 |
| A table of documents and one of their deletions | The changes, but two more tables in splits, backups, repairs and erasure |
| **Counters and the last 16 removed slots in the group row** | The changes. After more removals, a scan of the slots that no stored page covers |

## Vectors

One byte for each dimension with the norm of the rounding error gives hard bounds of a score. Only the candidates whose upper bound reaches the results are
rescored from their full vectors, so the result is exact. At four bits the error norm is about 0.11, above the spread of the scores, so the bounds would exclude little.

An approximate search first compares one bit for each dimension, and skips a vector whose probabilistic upper bound is below the results so far.
A graph index would need its own deletion, filter and page logic, and a scan of 3.8 MB already takes less than the network round trip of a search.

## Libraries

| Library | Decision |
|---|---|
| `simsimd` | Used for the integer dot product; the other kernels use `multiversion`. It selects the instructions at run time, which needs `unsafe` code that this workspace denies. Integer results are equal on all CPUs. |
| `tantivy` | Not used. It owns its files, threads and merges, and its statistics count deleted documents until a merge. Tokens come from `unicode-segmentation` and `unicode-normalization`. |
| `roaring` | Not used. A page has at most 4,096 rows, which is one array container, and a posting also needs its term frequency. |

## Namespaces

Scores of different groups are comparable only with the same BM25 statistics, and rank fusion needs global ranks. A shard therefore ranks all its groups of a namespace together.
If a namespace spans shards, the node merges their rankings. With text, the shards [pass the statistics along](../bugs/search-3-statistics-of-another-snapshot.md) while they keep their snapshots.

## Measurements

One run of `tiermem-bench search --peers --duration 3s --seed 1`, with 20,000 synthetic vectors of 1,536 dimensions, on 8 server CPUs of a loaded machine.
tiermem ran in the **development profile** and pgvector 0.8.1 as released, so these figures decide no target.

| Search | p50 ms | p99 ms | Queries/s | Recall at 10 |
|---|---|---|---|---|
| Exact | 9.6 | 17.3 | 964 | 1 |
| pgvector, sequential scan | 45.2 | 66.9 | 164 | 1 |
| Approximate | 6.2 | 9.9 | 1,889 | 0.999 |
| pgvector, HNSW | 2.4 | 4.7 | 3,772 | 0.990 |
| Filter | 4.7 | 9.7 | 2,915 | |
| Keywords | 7.6 | 13.7 | 2,102 | |
| First search from NVMe | 49 | 66 | | |
| Reads of other groups: quiet; beside searches | 1.8; 3.1 | 7.5; 26 | | |

With 20,000 real sentence embeddings of 384 dimensions, an exact search had a p50 of 2.7 ms and 3,746 queries/s, against pgvector's 19.0 ms and 452. An approximate one had
4,586 queries/s at a recall of 0.999, against 5,435 at 0.971. The p99 of other reads rose from 2.6 to 10.9 ms.

From Python, `read_many` of 1,000 groups took 59 ms, and a loop 1,574 ms. A store of 20,000 items with 1,536 dimensions answered a query in 15.5 ms, and a filter in 6.9 ms.

### Release builds

The same command, one run each, without LTO and while other cores compiled. The second run had the higher load, so compare only the ratios.

| Queries/s (p50 ms) | Exact | pgvector's scan | Approximate | pgvector's HNSW | Filter | Keywords |
|---|---|---|---|---|---|---|
| Before | 2,000 (4.7) | 255 (27) | 4,395 (2.4) | 5,697 (1.4) | 6,461 (1.5) | 5,447 (1.9) |
| Own kernels, and embeddings that are decoded only for a score | 1,413 (7.8) | 167 (41) | 3,507 (1.9) | 3,746 (2.0) | 4,683 (2.0) | 3,957 (3.9) |

The approximate rate went from 0.77 to 0.94 times that of HNSW. I had expected 1.3. In the profile, a call of `simsimd` and an estimate for each vector had 23% of the samples, the dot products in double precision 7.4%, and
the decoding of floats 3.7%. These became 20%, 3.6% and under 1%. So the scan of the signs waits for memory, not for instructions. The rest is flat: a filter, which scans almost nothing, is only 1.3 times as fast.
Twice the rate of HNSW therefore needs both partitions by centroid and a cheaper fetch of the ten hits, which are planned one by one.

### A second attempt at the approximate rate

At ec69b736, an approximate query took about 0.9 ms of server CPU time: 0.5 ms in the scan, and 0.4 ms in a flat profile of HTTP/2, the read confirmation and the hits.
The machine was busy, and rates of one build vary by more than these gains.

| Change | Gain by itself | Kept |
|---|---|---|
| Estimate all vectors, and probe the best ones first (ad4b44c3) | The scan alone: 386 to 290 us from the cache, and 783 to 640 us from memory | Yes; it caused [SEARCH-4](../bugs/search-4-too-few-approximate-hits.md). |
| Plan the hits of a group together, and decode up to 128 KiB without a change of threads (the same commit) | Filter: 7,443 to 7,597 queries/s. With the probe, approximate: 5,207 to 5,622, and a recall of 0.995 instead of 0.998 | Yes |
| Software prefetching (47f87449) | 394 to 163 us in a loop over cold signs, but under 10% in the scan and 1% of the rate | No; it needs `unsafe`. |
| A Hamming kernel with constant lengths | 188 us instead of 73 us | No |
| Skip low scores in blocks, and weigh each text once (00ddf827) | The scan alone, from the cache: approximate 254 to 205 us, keywords 517 to 403 us | Yes |
| Compare a third of the signs first | Not built: it needs a new page format, and I expect a gain only for well separated synthetic clusters. | |

I had expected 9,000 queries/s. The servers leave 30% of their cores idle with 32 callers, and a filter reaches only 1.4 times the rate of HNSW, so no faster scan alone reaches twice that rate.

**With all other changes, 15c30631 is slower than ec69b736**: 2,474, 3,904 and 4,394 approximate queries/s against 5,803, 4,638 and 5,037, in three pairs in which it always ran first.
Filters are slower too. The removal of the bulk threads is the suspect, but no run has isolated it.
[On an idle machine](saturation.md#search-no-lower-rates), the difference did not recur.

A first search reads about 36 MB of pages, and a profile shows it waiting for the disk for most of its time. It is unchanged. Its p99 was 38 to 71 ms over all builds.

## Remaining work

- Find the cause of the idle cores.
- Scan the pages of a first search while the others load, which would save about 3 ms.
- The schedule of page writes is only in memory. After a change of the leader, the next commit or search of a group schedules it again.
