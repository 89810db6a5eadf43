# Violated invariants

## Problem

The state machine reported rows that contradict each other as `Corrupt`, the error of a failed checksum. A node
answers `Corrupt` by setting its index and log aside. That suits a disk, whose faults are independent, but
replicas run the same code on the same entries. With an off-by-one planted in the deletion of a group, one `rm`
made three or four of five nodes discard the metadata of all their shards.

## Options

| Option | Effect of one deterministic bug | Decision |
|---|---|---|
| Stop the node and keep its files | Five nodes exit at every start, and with them every shard that has three replicas among them. | Rejected |
| Skip the entry | A replica whose own rows are wrong diverges silently. | Rejected |
| Remove the replica from the node's table | Erasure treats a group without a local replica as deleted, and the halves of a split share keyspaces that only hosted replicas protect. Both could delete live data. | Rejected after reading those callers |
| Keep it hosted, and stop polling it | To all other code it is a follower behind a partition, which is already safe. | Chosen |

A batch of commands is one in-memory transaction, so dropping it leaves the previous state, also after a panic.
A split was the exception: it installed the child before it computed the child's rows. It now computes both
halves first.

A failed query does not halt its replica. It has changed nothing, and the client would retry on each new leader,
so one bad group would halt three replicas and the whole shard. The cost is that a leader whose copy alone is
wrong fails the reads of that group until an operator acts on the warning.

One replica that halted alone is replaced by rebuilding the metadata of its node, which is the tested path of a
lost disk. A command for one shard would copy less, but would be a second way to discard a log.

The simulation used to fail because the node stopped. Nodes now record each violation for it, so a restart
cannot hide one.

## A wrong stored row

If a bug stores a wrong row and a later entry trips over it, a build without the bug halts again.

| Option | Decision |
|---|---|
| Let an operator skip the entry | No. A wrong end of the garbage queue fails every later collection too. |
| Serve reads from halted replicas, for an export | No. It needs a second read path, and the shard stays down. |
| Repair automatically at the failure | No. If only one replica has lost a payload row, its repair would release files that the others need. |
| An operator authorizes a repair before one log index, through the control group | Chosen. The shard's own log cannot carry the command. |

All replicas have the same rows before that index, so they stay equal, and one that was down repairs itself when it gets
there. The repair reads the whole shard, so it runs outside the event loop; its time and memory on a large shard have not
been measured. The random command test repairs each healthy shard and requires unchanged rows.

A halted control group, a failure inside a split, and an undecodable shard, namespace, file or queue row still need a new build.
