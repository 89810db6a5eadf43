# The cluster policy

## Problem

Each shard leader followed its own configuration file. One node with `recall_window = "3m"` in place of
`"3M"` sent the groups of its shards to the archive, and `status` said healthy. An audit of all keys
found the same fault in the targets, prices, damping, `archive.durable`, the erasure deadline, the
retention of request results, the failure timeout, the balancer's limits, `time_scale`, and the split
limits, whose effect cannot be undone. These keys now form the cluster policy in the cluster map.
Capacities, pacing, scrub intervals, log retention and DRAM probation affect only their node.

## Who may change it

| Option | Verdict |
|---|---|
| Refuse to start with a different file | A rolling change becomes impossible, and a typo costs a replica. |
| Only a command changes it | Editing all files and restarting, which is the released workflow, would have no effect. |
| The file of the control leader | It is still the file of one node. `time_scale` worked this way. |
| A majority of the running nodes | With files split 4 to 3, two failures change the policy, and their recovery changes it back. |
| All nodes that are up, and at least three | Chosen. A mistake shows as a warning from the first restart on, and takes effect with the last. |

Votes count for each key, so one mistyped key does not block the change of another. A node sends its
vote only while its file differs from the recorded one, so a cluster in agreement sends nothing.

Restarting 300 nodes for one value is slow, so `tiermem policy set` overrides a key. The map keeps
the last agreed value of the files beside the override. Otherwise the unchanged files, being
unanimous, would undo the command at once. The later of the two changes wins.

## The first policy

`init` and an upgrade from format 3 have no earlier value to keep. Unanimity would let the one
mistyped file block the whole cluster, so a majority decides. Defaults as an interim value would demote
the data of a cluster whose window is longer than 62 days. So the loops that demote, split or collect
garbage wait for the first policy, while reads, commits, promotions and repairs run.

## Format

The map stores text by dotted key, not the Rust structs. A build skips keys that it does not know, and
a new key gets its first value from a majority, so adding a key needs no format change.
