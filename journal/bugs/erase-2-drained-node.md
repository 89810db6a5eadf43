# ERASE-2: a drained node kept deleted data, and `erase` hung

## Found

A model tester found it. It showed "rewrites its index" until a restart (`tiers/erase_hangs_on_drained_node`).

## Cause

Idle snapshot sessions were closed when a replica truncated its log. A node without replicas never did, so the snapshot
kept the old index files.

## Fix

Each session has a timer.

## Test

`erasure::waits::drained_leader_closes_the_snapshots_that_it_has_served`.

## Cost

None.
