# API-2: the `unmarked` listing omitted a group after a range deletion

Found by a model tester.

## Symptom

A read found no marker, but the listing lacked the group until the range was collected.

## Cause

The listing trusted the row and the count of markers, which include hidden objects.

## Fix

It uses the count only if no range deletion of the namespace is queued, and reads the marker object of a group that has one. No
row changes.

## Test

`crates/tiermem-shard/tests/shard/tags.rs`: `queued_range_deletion_unmarks_its_group`.

## Cost

The listing reads all groups while such a deletion, or over 256 entries of garbage, are queued.
