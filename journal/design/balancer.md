# The balancer

## Problem

The map only replaced the replicas of nodes that were down or draining. A node that joined stayed
empty, so a cluster could not grow. Reading the code showed a second problem that the map alone
cannot fix: the engine gave each displaced payload copy to the first member by rendezvous hash that
lacked one. With three copies on five members, the new member is one of three candidates, so it would
have received a third of the bytes, and the old members the rest.

## Design

The control leader runs a level-triggered loop. Shard leaders send it one report a second with their
heartbeat: converged or not, local bytes, request rate. Plans are synchronous functions in
`tiermem-control`; the replicated command holds only their result, so the measurements never enter
the log. Replacing a dead or draining node stays inside `apply`, where no limit delays it.

| Question | Options | Choice |
|---|---|---|
| How to weigh count, bytes and load | One pass for each, as many stores do; one blended number; a sum of squares over all three | The sum of squares. Separate passes undo each other. Any move must lower the one sum by a margin, so there is no cycle while the weights are constant, and that needs no tuning. |
| Changing weights | A cooldown for every move; a cooldown only for moves that measurements cause | The second. A growth moves all five replicas of a shard one after the other, and a general cooldown of 10 minutes would make that take 40 at least. |
| Bounded copysets | Keep the windows of one ring; limit the number of distinct sets | The limit. Inserting one node into a ring changes only its neighbors' windows, so the new node would take its data from four nodes and leave them light. With a limit of four sets a node, shards that share a set move as one unit. |
| Where displaced copies go | Rendezvous hash; the member with the fewest bytes; the successor in the map | The successor. The map needs the open moves anyway, for the limit on concurrent moves. Copies on a draining member wait until the successor can take them; copies of a dead one do not. |
| Leaders | Direct swaps; chains of swaps | Chains of up to four. With two leaders a node, a node with three rarely shares a shard with one that has one. |
| Splits and moves | Independent; moves wait for growth splits | They wait, for at most 30 s after the latest request. An unsplit shard on a new node is far above the final mean and would move again. |

Only the chosen options were built; the others were rejected by the reasoning in the table.

## Measurements

The model in `balancer/tests.rs` applies plans to a real map, and finishes each move in one round.
The necessary number is ten replicas for each new node.

| Growth | Moves | Over necessary | Replicas; leaders on a node | Rounds |
|---|---|---|---|---|
| 5 to 6 nodes | 10 | 1.00 | 10; 2 | 8 |
| 10 to 11 | 10 | 1.00 | 10; 2 | 10 |
| 48 to 60, three zones | 120 | 1.00 | 10; 2 | 12 |
| 5 to 300 | 3,134 | 1.06 | 10; 2 | 298 |
| 6 to 300, three zones | 3,128 | 1.06 | 10; 2 | 248 |

- With a fifth of the shards five times as heavy, all on neighboring nodes, the heaviest node went
  from 2.3 to 1.1 times the mean in replicas, and from 2.8 to 1.5 times in leaders. I expected 1.4 for
  leaders; one heavy shard is 0.7 of a node's mean, so the shards are too coarse for much better.
- A load that alternates tenfold between odd and even shards every 10 s caused no change in an hour.
- In the simulation, a join of a sixth node copied 30,500 of 224,000 payload bytes (a sixth is 37,333),
  all of which arrived on the new node. The drain that followed copied exactly the bytes of the drained
  node. Neither touched the archive. The join is below a sixth because it prefers to move followers,
  and a leader holds a copy of every fresh payload.

[scale.md](scale.md) has the figures from real machines.

## What went wrong

- The first planner took 55 s for the model's growth runs, because it computed the zones of every
  candidate again for each target. Filtering the sources first halved that.
- A zone rule without a limit gives the first node of a new zone a replica of every shard. Moves for
  zones now stop at 1.5 times the mean, so a cluster with very uneven zones keeps some shards with
  three replicas in one zone.
- The first chaos run with joins never became healthy. A message that was in flight during a removal
  had created the replica again, empty, and the status listed it as inactive for ever. Moves had been
  too rare to show that. Such a replica is now dropped.
- The flow counters labelled a copy as coming from the archive whenever the leader had not heard from
  its holder. A leader does not hear from a node that has just left its shard, though its copies are
  still read. 667a93d uses that label only for a cold payload or a holder that counts as silent.
- The count of relocated bytes was below the bytes that arrived, because it covered only repairs. A
  compaction on a node that is being replaced writes to its successor, and bdf4fa8 counts those copies
  too. Both commits changed only counters, and added no test.

## Not done

Bytes are counted as a fifth of the shard on each member,
although the leader holds a third of the fresh ones. A moved replica leaves garbage in the shared
segments of its old node, whose compaction is local I/O that the moved bytes do not include.
