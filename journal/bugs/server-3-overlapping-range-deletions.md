# SERVER-3: one commit with overlapping ranges stopped the cluster

Found by a model tester.

## Symptom

10,000 equal ranges over 50,000 deleted objects blocked all shards for two minutes.

## Cause

Each range scanned all tombstones again, in apply, on five replicas. Many commits with one range each have the same effect.

## Fix

The leader makes the ranges disjoint before it proposes. It also scans up to 8,192 of their rows; a commit that needs more
takes the single permit of `deletion_scans`, so other entries are applied between two such commits. No command changes its
effect.

## Test

`name_ranges.rs` and `equal_ranges_become_one_operation` in `tiermem-node`; `deletion_over_many_tombstones_needs_a_long_scan`
in `tiermem-shard`; `long_range_deletions_run_one_at_a_time` in `tiermem-server`.

## Cost

The leader scans small ranges twice. Large range deletions of a node run one at a time, and are `Unavailable` after 3 s in
the queue.

## Alternatives and limits

One scan still takes time in proportion to its tombstones. Apply cannot stop at a number of them, because replicas compact at
different times.
