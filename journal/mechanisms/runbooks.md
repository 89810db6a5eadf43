# Mechanisms of the recovery commands

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/runbooks.md).

## Conditions of `declare-lost`

- It needs `--accept-data-loss` if more than two voters of a shard are then lost or empty, or if more than two nodes with its copies are lost or damaged. If no reachable voter has the
  newest state of a shard, every node counts as its voter.
- With that option, all other nodes that are `up` must answer, and all but two of the remaining ones. So must the control group or the archive, and each node that only they know,
  unless you name it too. Each answering node must be able to write to its disk.
- To accept a loss in the control group, the remaining members of all data shards must answer too. After such a loss, the surviving voters of the affected shard must.
  Splits for new nodes then wait until the [hold](../../docs/operations/runbooks.md#recover-dropped-writes-and-lost-payloads) has ended, and other splits may wait until every shard has a leader.

## The hold after an accepted loss

The cluster first backs up all shards, for which it waits at most an eighth of `erasure.deadline`, and then deletes nothing in the archive during the retention. A restored cluster has the
same hold from the time at which it first runs. Both holds count in cluster time.

## `shard repair`

Each halted replica of the data shard recomputes its derived rows, and resumes if the failed log entry then succeeds. Otherwise it stores nothing.
