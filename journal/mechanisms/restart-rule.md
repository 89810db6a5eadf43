# Mechanisms of the restart rule

These are the internal rules and thresholds behind [Architecture](../../docs/internals/architecture.md#the-restart-rule).

## The restart rule

A node cannot tell whether its disk was rolled back. Each start therefore draws a random 128-bit
boot ID, from which payload IDs and file names derive, and each replica starts without a say.

| Recovery state | Meaning |
|---|---|
| Empty | It has no state, and waits for a snapshot. |
| Recovering | It has state, which may be older than what it once acknowledged. |
| Active | It has fsynced and applied a committed `Rejoin` entry with its current boot ID. |

A quorum for an election, a commit or a read is three active voters, or else all voters in any
recovery state, less those that an operator declared lost. The second form resumes a cluster after a power
cut. In it, at most two voters may be empty or lost. Two further rules close the remaining gaps: a
vote must raise the term of the voter, and a reply counts only for the replica instance that asked.

After a start of all nodes, the data shards wait until every member of the control group has stored a random ID for that start,
which tells the cluster from a snapshot of its disks. This wait has no timeout.

After its `Rejoin`, a shard accepts no new location on an earlier boot of the node. The node then
compares the references of the shard with its segments, and reports the missing ones for repair.

A leader steps down after a second without the heartbeat responses of a quorum. An election times out after 350 to
600 ms, not counting the fsyncs of the replica itself. Slow fsyncs and failed elections lengthen that up to 32 times.

## The core

With two voters down, as in a zone outage, the restart of a third would stop the shard until one of the two returns. Once exactly three voters have been
active for two seconds, the leader therefore commits them as the *core*. The first form of quorum is then two active voters of the core, and any third
voter. Those two have every committed entry, so the restarted one catches up from them. While the entry that starts or ends a core is in the log
and not applied, a quorum must satisfy both rules. The core ends when another voter is active again.

A core outlasts the replacement of a voter, and can start during it. A quorum then needs a majority of each half, in any recovery state, and the core ends once each half has
another active voter. If the replaced voter is in the core, its successor takes its place first.

For these rules, and for the choice of a leader's successor, a voter is active only while it responds to the leader. It is not once it has lacked entries for 5 s without acknowledging any.

The price is that one voter of the core and the two others are no quorum until that end is committed.

## Commit floors

A lost or empty voter cannot refuse an outdated candidate, such as a former member. The *commit floor* of the group does so in its
place: it is a committed entry, and a replica whose log lacks it gets no vote and no quorum. Nor has one a quorum that
has reached a higher term in an older configuration. A leader records each new configuration as a floor
in the cluster map, and is not healthy until then. `declare-lost` asks all nodes for their replicas, and a node learns of the lost nodes only together
with the floors from those answers.

`--accept-data-loss` applies only to the groups that need it at that moment, and ends when three of their voters are active:

| State | After an accepted loss |
|---|---|
| The floor | The newest entry that a surviving voter has applied |
| Terms, group versions | They continue 2^20 and 2^32 higher, so that none is used twice. |
| Tombstones and learners with dropped entries | They are ignored, and download the shard again. |
| The cluster map | The control group continues from the newest map of any node. |
| A dropped split | The parent repeats it, and until then serves no call and deletes no pack. Its outdated replicas count as empty voters of the child. A child without a replica starts from them. |
| The claim on the archive | The survivors mark a claim that they have missed, and adopt it unless its writer replaces it within 10 s. A claim that is written after the command is foreign. |

A loss is accepted only for a group whose replicas are the same in two rounds of answers. The acceptance holds in a boot only after the command,
the control leader, or a surviving control voter in whose boot it holds has reached it, because a rolled-back disk may lack its end.

A new loss is a two-phase commit. Each node that has answered prepares it durably, and then takes no part in the affected groups until it knows the outcome.
After an interruption, the nodes adopt the loss if its coordinator has stored it, and otherwise abort it. While that is unknown, they also suspend the named nodes.

The survivors may also have missed nodes that have joined, and those could be a quorum. They learn of them from their heartbeats. Without a control
leader, the command also reads the node names in the [claim](../../docs/internals/formats.md#claims). If neither shows such a quorum, the survivors
exit when it calls them.
