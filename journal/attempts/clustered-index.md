# A clustered index for approximate searches

Not built. The aim is twice the queries a second of pgvector's HNSW at a recall@10 of 0.95, with 20,000 and with a million vectors.

## Prototype

[`clustered_index_prototype.py`](../../crates/tiermem-bench/clustered_index_prototype.py) runs spherical k-means on sentence embeddings of all-MiniLM-L6-v2, with 384 dimensions, and finds the number of probes for that recall
over 500 queries. The table has the share of the vectors in the probed clusters. It counts reads; neither this prototype nor pgvector was timed, and nothing was run with a million vectors.

| Vectors | Clustered together | 16 in a cluster, so 6.2% more for the centroids | 64; 1.6% more | 256; 0.4% more |
|---|---|---|---|---|
| 5,000 | Each page of 2,200 | 27.1% | 43.3% | 62.8% |
| 5,000 | All | 21.7% | 36.0% | 52.9% |
| 20,000 | Each page of 2,200 | 19.6% | 35.4% | 54.6% |
| 20,000 | All | 8.8% | 19.6% | 31.1% |

## Conclusions

- Today's scan reads 74 bytes of signs and factors for each vector. A centroid in one byte for each dimension costs as much as five vectors, so the best case, 20% of the vectors and 1.6% of centroids, reads 28% of today's bytes.
- Clusters within a page read at least 43% of today's bytes, and their centroids grow in proportion to the group. They would be simple, but they do not scale.
- At 20,000 vectors [the scan is about half](../design/search.md#a-second-attempt-at-the-approximate-rate) of the CPU time of a query. The index would thus raise the rate by about 1.6 times, from 0.85 to about 1.35 times that of HNSW.
  Twice that rate also needs a cheaper fetch of the hits. At a million vectors the scan takes 36 ms, so the index decides.

## Design for large groups

Keep the stored pages, which are ranges of slots, and derive the clusters in DRAM. Erasure, backups and migrations then need nothing new, because a pass already drops the group from DRAM.

1. The leader trains about 4 x sqrt(N) centroids on a sample of the codes, in background steps, and again when the group has doubled.
2. A *run* covers up to 64 pages. For each cluster it has the signs relative to the centroid, the factors, and the page and row of each vector. It is valid while its pages keep their IDs.
3. A search probes the best clusters in all runs, skips removed rows by the bitmap of their page, and scans the pages without a run as today. Bounds and rescoring are unchanged.
4. A filter that leaves too few candidates widens the probe, up to a full scan.

The open cost is the assignment: a million vectors by 4,000 centroids of 768 dimensions are 3 x 10^12 operations, about a CPU minute, after each change of the leader. Two levels of centroids would cut that thirtyfold.
