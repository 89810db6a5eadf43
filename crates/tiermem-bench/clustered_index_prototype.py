"""Prints the share of the vectors that a clustered index reads for a recall@10 of 0.95.

The input is the output of `embed_sentences.py`, whose last 500 lines are the queries. Needs numpy.

    python clustered_index_prototype.py sentences.jsonl
"""

import json
import sys

import numpy as np
from numpy.typing import NDArray

Vectors = NDArray[np.float32]
QUERY_COUNT, HIT_COUNT, MIN_RECALL, ITERATION_COUNT = 500, 10, 0.95, 10


def normalize_rows(vectors: Vectors) -> Vectors:
    return vectors / np.maximum(np.linalg.norm(vectors, axis=1, keepdims=True), 1e-9)


def compute_centroids(vectors: Vectors, cluster_length: int) -> Vectors:
    count = max(1, len(vectors) // cluster_length)
    centroids = vectors[np.random.default_rng(0).choice(len(vectors), count, replace=False)]
    for _ in range(ITERATION_COUNT):
        sums = np.zeros_like(centroids)
        np.add.at(sums, (vectors @ centroids.T).argmax(axis=1), vectors)
        centroids = normalize_rows(sums)
    return centroids


def measure_shares(
    vectors: Vectors, queries: Vectors, run_length: int, cluster_length: int
) -> tuple[float, float]:
    """Cluster each run of vectors. Return the shares of the probed vectors and the centroids."""
    centroid_lists: list[Vectors] = []
    cluster_lists = []
    for start in range(0, len(vectors), run_length):
        run = vectors[start : start + run_length]
        centroids = compute_centroids(run, cluster_length)
        cluster_lists.append((run @ centroids.T).argmax(axis=1) + sum(map(len, centroid_lists)))
        centroid_lists.append(centroids)
    centroids, clusters = np.concatenate(centroid_lists), np.concatenate(cluster_lists)
    order = (-queries @ centroids.T).argsort(axis=1)
    hits = (-queries @ vectors.T).argsort(axis=1)[:, :HIT_COUNT]
    hit_ranks = np.take_along_axis(order.argsort(axis=1), clusters[hits], axis=1)
    probe_count = int(np.quantile(hit_ranks, MIN_RECALL, method="higher")) + 1
    sizes = np.bincount(clusters, minlength=len(centroids))
    probed_count = sizes[order[:, :probe_count]].sum(axis=1).mean()
    return probed_count / len(vectors), len(centroids) / len(vectors)


with open(sys.argv[1]) as lines:
    rows = normalize_rows(np.array([json.loads(line)["embedding"] for line in lines], np.float32))
for vector_count in (5000, len(rows) - QUERY_COUNT):
    for run_length in (2200, vector_count):
        for cluster_length in (16, 64, 256):
            shares = measure_shares(
                rows[:vector_count], rows[-QUERY_COUNT:], run_length, cluster_length
            )
            print(
                vector_count,
                run_length,
                cluster_length,
                *(f"{share:.1%}" for share in shares),
            )
