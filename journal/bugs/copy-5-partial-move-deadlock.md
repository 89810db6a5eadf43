# COPY-5: a move of three or four of five nodes could deadlock the cluster

Found by a model tester.

## Symptom

No shard had a leader, and all nodes refused "a node of another copy of the cluster".

## Cause

A moved node adopted the map of the new history, but confirmed its fingerprint only after a further commit. Until then it looked like
a directory that was copied from a drill, so the unmoved nodes refused it, and that commit needed them.

## Fix

A node confirms its fingerprint when it adopts the first map of a new history. It already stored the row at that point.

## Test

In `crates/tiermem-verify/tests/scenarios/cluster_copies/restarts.rs`:
`cluster_resumes_after_three_or_four_nodes_have_changed_their_addresses`. Its seeds 4 and 6 deadlocked before.

## Cost

None.
