# Model checks

## Problem

The restart rule and the deletion rule are not standard Raft or standard reference counting, so no
published proof covers them. The simulation samples schedules, and a failure of these rules needs
about twenty steps in one order. Two `stateright` models explore every schedule within small bounds:

```
tiermem-verify model                                   # all, with the default bounds
tiermem-verify model restart --elections 2 --entries 1
tiermem-verify model cutover --without pack-fence --order breadth-first
```

A third model checks a design: see [A commit in one round](one-round-commit.md).

All times below are from the dev profile on 2 threads of a shared, overloaded 32-core machine.

## The restart model

Five voters, and a learner with `--replacement`. The production `compute_quorum_value` makes every
quorum decision; the rest is an abstraction of `tiermem-consensus`. Safety: one leader boot per
term, no committed entry lost or replaced, no stale read.

The state has no message queue. A request stays deliverable for ever, a reply counts from the moment
it is sent, and one entry stands for a write and the `Rejoin` entries of all boots so far. The module
documentation lists each abstraction. The hash of a state sorts the replicas, which is the symmetry
reduction. Every run starts both from a healthy group and from a group after a power cut.

| Elections | Entries | Data losses | Replacement | States | Time | Result |
|---|---|---|---|---|---|---|
| 1 | 2 | 2 of any kind | no | 890,413 | 6 s | safe |
| 2 | 1 | 2 of any kind | no | 1,816,760 | 10 s | safe |
| 1 | 3 | 2 older disks | no | 7,138,206 | 59 s | safe |
| 2 | 2 | 2 older disks | no | 18,714,691 | 145 s | safe |
| 1 | 2 | 1 older disk | yes | 4,612,191 | 33 s | safe |
| 1 | 2 | 2 older disks | yes | unknown | stopped at 360 s | incomplete; no violation so far |

The kinds are an older disk, an empty disk and `declare-lost`. Restarts with the current disk are
checked in CI with one election and one entry. Three older disks have a counterexample, so the limit
of two is tight. Every rule that was removed proved necessary:

| `--without` | Counterexample |
|---|---|
| `recovering-vote` | A candidate wins, rolls back, and votes for its rival in the same term. |
| `recovering-acknowledgement` | A new leader rolls back, and completes the quorum of its predecessor. |
| `recovering-read-confirmation` | The deposed leader confirms a stale read with a rolled-back voter. |
| `term-increase` | A leader rolls back, and a voter repeats its vote for the same term. |
| `instance-binding` | A leader rolls back, and counts the votes for its earlier boot. |
| `tombstone` | The removed voter and two rolled-back ones elect a leader in the old configuration. |

The last trace also shows a limit. The tombstone is on the removed node's disk. If that node is
emptied or declared lost after the replacement, it still counts as one of the two data losses for
as long as two survivors have not received the change.

## The cutover model

The state holds the rows of a shard, and `tiermem_shard::apply` executes every command. Each
proposed command, PUT and DELETE may take effect at any later time and any number of times. The
actors are attempts to either tier, an overwrite, a group deletion, a holder that restarts and
releases segments, and the deletion of packs by `is_pack_released`, which covers the orphan sweep.

With 2 attempts, 1 overwrite, 1 restart and 1 release it has 1,371,867 states (123 s), all safe.

| `--without` | Counterexample |
|---|---|
| `segment-fence` | A segment is deleted between the fsync of a payload and its commit. |
| `pack-fence` | A DELETE that was sent before the cutover takes effect after it. |
| `release-after-cutover` | The old copies are gone, and the cutover never commits. |
| `epoch-check` | An attempt relocates the payload after a later one has begun. |

The variant `epoch-check` rewrites the epoch of the entry instead of planting the bug, so that it
also works in a release build.

## What went wrong, and what was found

- **The first property was wrong.** It required each leader to have everything that a leader of a
  lower term ever committed. Two elections with two entries violate that: term 3 commits an entry
  of term 1, a rolled-back replica becomes active through it while still in term 1, and the leader
  of term 1 commits the entry again. The leader of term 2 lacks it, but is deposed and can commit
  nothing. The implementation may also learn of a commit without raising its term, from a pre-vote
  request, so the model keeps this behaviour. The property now refers to the first commit of an
  entry, and also requires a node that is not lost to hold the committed log.
- **Breadth-first search used too much memory.** It needed 4.8 GB and did not find the `tombstone`
  counterexample in 150 s. Depth-first search found it in 30 s with 146 MB, and is the default.
- **A bug outside the models.** The model has one shard, whose release every deletion needs. Checking
  that assumption against `holder/reclaim.rs` showed that a holder asked only the shards of which
  its boot had had a replica. A node that lost its metadata could store a payload before the first
  Raft message arrived, delete the segment without a release, rejoin, and receive a delayed reference
  to it. The holder now records the shard of every payload that it stores. The scenario
  `holder_without_a_replica_deletes_no_segment_without_a_release` failed before that change.

## What the models leave out

- The code of `Replica` and raft-rs, including the clamping of acknowledgements: the model has the
  rule that they implement. Only the simulation runs that code.
- Liveness, pre-votes, leader transfer, log truncation and the transfer of snapshots.
- `--accept-data-loss`, a second replacement, a node that is added again, and a replacement
  together with an empty disk or `declare-lost`.
- In the cutover model: more than one shard, group or live payload, the planner of an attempt,
  lost or damaged segments, repair and drain. A duplicated `BeginMigration` uses up one attempt.
