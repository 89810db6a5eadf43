# SERVER-10: one read over tombstones blocked the cluster

Found by a model tester.

## Symptom

A read with 1,000 ranges over 200,000 deleted objects timed out, and commits to other shards failed.

## Cause

A step of the planner ended only when the plan had grown, and each selection scanned the tombstones again.

## Fix

`scan_with_tombstones` shows the planner each visited row. A step ends after 4,096 tombstones or hidden objects, they count
toward the limit of a small call, and a read remembers the 16 latest ranges that it found empty.

## Test

`crates/tiermem-shard/tests/shard/tombstones.rs`: `read_visits_tombstones_in_short_steps_and_not_for_each_selection`.

## Cost

A read across over 16,000 tombstones is bulk work.

## Alternatives and limits

A first version remembered only the gap before the first object of a scan, and the test showed that later gaps were scanned
repeatedly. Listings and the pages of an export still cross their tombstones in one step, once for each page.
