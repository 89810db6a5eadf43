# COPY-4: a healthy node exited with "has run in a copy"

Found by the simulation. A model tester reproduced it on real processes.

## Symptom

All nodes restarted, and one restarted again a second later. It exited, and advised an empty directory.

## Cause

A message gets its report of the starts when it is queued. Three delayed ones lacked the latest start, and the new boot took them
for the present state of their senders.

## Fix

Messages only raise a suspicion. `cluster/foreign_directory.rs` then fetches the maps of the peers, and the node exits only if three
of those answers lack its history. The call exists in the previous build, so this also holds during a rolling upgrade.

## Test

In `crates/tiermem-verify/tests/scenarios/cluster_copies/restarts.rs`: `messages_from_before_a_start_stop_no_node`. The failing seeds replay
only on 82f9740, and were not run with the fix.

## Cost

A drilled node exits one round of calls later. It processes no message of the original meanwhile.
