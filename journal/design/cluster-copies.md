# Copies that nothing identifies

## Problem

Claims and fingerprints (`archive-ownership.md`) protect a copy that knows what it is and has run. Seven new scenarios in
`scenarios/cluster_copies/` failed outside those conditions:

| Scenario | Result before |
|---|---|
| A node of an identical snapshot is left in the original | A linearizability violation: its log won, with the drill's deletion |
| A drill is killed directly after its first write, and leaves a node | The same |
| A leftover node meets a node outside the control group first | That node adopted the map of the drill |
| An identical snapshot runs while its original is stopped | It deleted a pack of the original |
| The original restarts before its copy has run (two scenarios) | It deleted a pack of the copy |
| A copy starts after that deletion | It served, and reported no problem |

## What cannot be decided

A restart and the start of an identical snapshot have the same inputs: the same disks, addresses and archive. So do the
restart of an original with and without a stopped copy. A program behaves alike in both. Without a copy, it must erase
deleted data within the deadline and without an operator; with one, it must never delete that pack. No program does both.
An original of format 3 reads no claims, so for it every copy is one that has not run.

A cluster in which three of five nodes come from a drill is also indistinguishable from one in which two nodes were
restored from a backup. For one or two drilled nodes, the mirror image has three or four restored disks, which the
guarantees exclude. That case can be decided.

## One fact holds for every copy

It begins with a start of all its nodes. The control leader notices that no control replica has heard from a leader in its
current boot, and commits a random start ID. Two rules follow from that record.

### Keeping nodes apart

| Option | Decision |
|---|---|
| Each node lists its own boots, and denies a `Rejoin` entry that names another | No. A wiped node denies everything, and the count of denials is needed for each shard. |
| Compare the `Rejoin` entries of two replicas | No. An original that has not run since the copy is a prefix of the drill. |
| Draw a history ID at each start | No. The address exchange counts those IDs as copies. |
| A separate list of starts, in which the newer side needs three nodes | Chosen. |

A start is confirmed once every control replica has flushed it. Without that step, a power cut after one flush would leave
one node that waits for ever. A node with a confirmed start ignores nodes that lack it until two others have it. It exits
if three control replicas lack it, or if a node that has two such peers has had another start in its place.

Writes could still precede the confirmation. Making all data shards wait for it would make every shard depend on the
control group after a power cut. So only a directory with a changed fingerprint waits. What remains is an identical
snapshot that is killed before the confirmation, about a second after its control group has a leader, and of which a node is
then put into the original. The control log of a copy that is killed that early can also differ from the original's, in
entries that no client has written.

### Keeping packs

| Option | Decision |
|---|---|
| After such a start, delete no pack until an operator allows it | No. Each power cut and each `tiermem up` would stop erasure. |
| Keep each released pack for some hours | No. It also covers snapshots of running clusters, but stores every rewritten pack twice at all times. |
| Delete no pack for a third of the erasure deadline after such a start | Chosen. An erasure starts after one third, and so keeps the last third. |

The hold is no promise, because it is a grace period. It makes a drill of the usual length safe in both undecidable cases.
A further start does not extend it, or a cluster that never runs for eight hours would never delete. A forced erasure
and a full archive end it.

Three further changes shrink or expose what is left:

- The fingerprint includes the WWID, serial number or UUID of the block device, which differ for a volume that is created
  from a snapshot. Only the parsing of a mock sysfs tree has been tested.
- A new copy is unhealthy until it has compared its packs with a listing, which it does after its claim. It repeats
  that at doubling intervals, and every five minutes while the original has no claim.
- The packs of a copy have the suffix `-copy`. Format 3 ignores a name that it would not format itself, so its sweep
  leaves them alone. Giving all packs the suffix would cost four bytes in each payload row, for the ordinal that encodes it.

## Needless exits

Seven of 101,000 seeds fail at commit 82f9740. `bugs/copy-4-stale-start-report.md` and `bugs/copy-7-name-runs-in-original.md` have the fixes.

- In 28565, 36949, 63732, 70034, 71092 and 80404, a node exits because its directory "has run in a copy", although five of them
  have no copy at all. Each has at least two power losses of all nodes, and a slow or unreliable network. The likely cause, which is not
  confirmed: messages from before the last recorded start reach a later boot, and three of them make it `Exit`. TCP delivers nothing
  to a later process, but a running sender may still have such frames in its queue. The fix to try is a random number for each boot in
  `StartReport`, which the peer echoes; only a report with the echo would count toward `Exit`. The error advises moving the directory
  aside, which is wrong in this case.
- In 71600, a node of a copy exits because a node with its name runs in the original. It is not analyzed.

That commit did not replay every seed exactly, because a `watch` channel woke tasks in a random order. Seed 36949 fails only sometimes.
