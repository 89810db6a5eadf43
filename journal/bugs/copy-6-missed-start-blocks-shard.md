# COPY-6: after two power losses, complete shards waited for the control group

Found by a model tester.

## Symptom

Only the control replicas ran between two power losses. A shard with two of them then had no leader, although all its members ran.

## Cause

A node with a confirmed start dropped all messages of nodes that lacked it, until two peers had it. That keeps two drilled nodes from
taking over a shard of the original.

## Fix

Each node stores how many starts the members of its shards have flushed, and requires no more of them. A shard resumes only with all
its members, so one with a member that missed a start has no write from after it. Control replicas, lost nodes and nodes of another
history are not exempt. An exempt peer still gets no map.

Exempting all nodes outside the control group was rejected: two drilled nodes would then win the election of such a shard.

## Test

In `crates/tiermem-verify/tests/scenarios/cluster_copies/restarts.rs`: `complete_shard_resumes_although_three_members_have_missed_a_start`.
`shard_without_the_control_group_does_not_resume_with_two_leftover_nodes` guards the other side.

## Cost

One row from cluster version 5 on, and after a start of all nodes, a few calls to each peer and index flushes. A node records a peer
up to about two seconds after that peer has the start, which extends the window of `attempts/copy-8-identical-snapshot.md` for peers
outside the control group.
