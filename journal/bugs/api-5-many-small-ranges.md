# API-5: a commit with 400 small ranges was refused

Found by a model tester.

## Symptom

400 ranges of 10 objects always failed with `LimitExceeded`.

## Cause

After its first 1,024 rows, a commit removed only 16 rows of each range, and recorded the rest. A group records at most 256
ranges.

## Fix

From cluster version 5, a commit with more than 256 ranges has a reserve of 200,000 rows, from which each range gets up to
1,024.

## Test

`many_small_ranges_are_deleted_from_cluster_version_5` in `tiermem-shard`, which also checks the old effect at version 4.

## Cost

One commit can remove about 360,000 rows in apply, where it was 160,000.

## Alternatives and limits

A commit that leaves over 256 ranges after about 100,000 objects is still refused, and the manual now says so. Without that
limit, 10,000 ranges of 500 objects would stop all replicas, as in SERVER-3.
