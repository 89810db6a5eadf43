# Copies of a cluster on one archive

## Problem

A restore drill copied the directories of a stopped cluster and ran the copy on the same bucket. The copy has the
cluster ID of its original, so its sweep took the newer packs of the original for orphans, and its deletions removed
packs that both needed: 0 of 24 archived groups survived. The original does the same to the copy. A copy also called
the peer addresses in its map, where the nodes of the original accepted its Raft messages and heartbeats, and its
routing table sent its clients to the original.

No node can tell a copy from a restart by the content of its disk. The restart rule exists for the same reason.

## Fencing deletions

None of the rejected options was built.

| Option | Decision |
|---|---|
| A new cluster ID, and so a new key prefix, for a copy | No. The shared packs keep the old prefix, so they still need a fence, and `PackId` has no field for the prefix. |
| One owner record with a generation, replaced with `If-Match` | No. It fences only the loser, but both must stop deleting. It also needs a second kind of conditional write, and appending a striped archive service moves the record to a service that has no version of it. |
| A lease with an expiry time | No. A stopped original needs its packs for ever, and clocks may be wrong. |
| Each cluster deletes the packs that it has written since the copy | No. It needs the point of divergence for each shard and each pair of copies. A drill lasts hours, so the leak is small. |
| One object for each cluster, with a random name that changes at each start; write, then list | Chosen. It is symmetric and needs only PUT, LIST and DELETE. |

The cluster map holds the ID of the current claim and of the 64 before it. Any other listed name belongs to another
history, and stops all deletions until an operator removes it. A block-level snapshot knows only a claim that the
original has since replaced, so it needs no mark on its disks.

A copy that starts *first* finds its own claim. The control leader therefore compares a fingerprint of each control
replica with the one in the map: path, inode number and birth time of `segments/`, and the peer address. With three
changed fingerprints, or no unchanged one, the cluster is a copy and treats the stored claim as foreign. One or two
changed ones are the ordinary restore of a node. A marker file would add nothing, since it would be copied too. The
change time was rejected because `chown -R` alters it, and the device number because a reboot can.

Format 3 recorded no fingerprint, and its original writes no claim. Treating every upgrade as a copy is safe, but holds
erasure everywhere until an operator acts. The file times decide instead: a copy that preserves times has a lock file
that was modified before its birth, and one that does not has written `index/` and `log/` one after the other. Without
birth times, the directory counts as a copy.

## Cases that the first design missed

| Case | Rule |
|---|---|
| A copy uploads a pack before it has a claim, and the original sweeps it. | The first upload of a boot waits for the claim. |
| An identical snapshot deletes the claim of its running original as its own previous one. | The leader checks its claim every 4 s and writes a new one. After a start, no pack is deleted for 10 s. |
| A delayed PUT restores a replaced claim, which then looks foreign. | Replaced IDs stay in the map. A missing claim is replaced under a new ID, so that a twin does not take it for its own. |
| A full archive refuses the new claim, and only deletions make space. | The previous claim stays valid. |
| The packs of a forgotten copy have epochs or shard IDs that the original has not reached, so no sweep or erasure sees them. | After the operator's command, the control leader has each shard listed once, and lists the additional shards itself. A pack with an epoch above the counter after the listing is foreign. Erasure waits for this sweep. |

## Requests

Only the control leader sends them, so the count does not depend on the number of nodes: one GET every 4 s, one LIST
every 30 s and a replacement every 5 minutes. At S3 list prices that computes to under $1 a month. Each batch of up to
64 deletions needs a listing that began after its packs were selected; waiting batches share one, at most one a
second. A cached listing would be cheaper, but a pack could then be deleted after a copy had shown its warning. The price
of the central check is that packs are not deleted while the control group has no quorum.

## Keeping the nodes apart

| Option | Decision |
|---|---|
| A node on a copied directory uses a derived cluster ID in its messages | No. Before it starts, it would have to decide whether it is part of a copy or a single restored node, and a wrong guess splits a cluster of which three nodes have moved. |
| A moved node never calls its stored addresses | Not enough. After its restart, the addresses of nodes that were not copied look ordinary. |
| Each message carries a hash of the sender's address, and the recipient compares it with its own map | Chosen. It stores nothing. |

A new address is learned only by a `--join` seed of the moved node, and only if no node with that ID answers the seed
at the previous address. The probe is a heartbeat, not a description, because the nodes of a copy must accept each
other although the original answers at all previous addresses; it refuses their heartbeats.

## Mixing a copy into its original

An independent test found two ways past the address check.

With a copied `--join`, two nodes of a drill replaced their stopped twins, and the clients of the drill deleted 8 of 8
groups of the original. Requiring an option for every copied directory at a new address would break the documented
restore of a whole cluster. So copies still accept each other, and only an original refuses them. The option names the
previous endpoint, because a plain switch would stay in a unit file and be copied into the next drill. The map has
fingerprints only for control replicas, and they include the path, so each directory now records its own inode.

A node that was restored from the directory of a finished drill won elections with its diverged log: 2 of 16 groups
were lost, and 3 groups of the drill appeared.

| Option | Decision |
|---|---|
| Ask the peers before the start | No. They may all be down at that time. |
| The original refuses senders of an unknown history | No. A lagging member of a restored cluster looks like the original. |
| Compare map versions | No. A copy that registers five addresses is ahead of its original. |
| Messages carry the number of copies in the history and the current claim | Chosen. A lagging member has a claim that the copy has inherited, and the original has drawn another one. |

The restored node processes no message of the original, so it gets no vote and acknowledges nothing. Only a node that
starts as a copy applies the rule. Otherwise one returning node of a former original could stop a restored cluster.

## History IDs

The comparison of claims missed the most likely sequence: stop, copy, drill, restore a drilled directory, start all. The
original has then drawn no new claim, and the simulation reported a linearizability violation. A drill that took
ownership switched the check off.

A copy now draws a history ID when it recognizes itself, and the map keeps the IDs of all earlier histories. Each node
stores the fingerprint with which it was last a member. The fingerprint is confirmed once a control leader that has
compared the fingerprints answers a heartbeat, so a node of a copy that crashes earlier still counts as not yet run.

| Rule for a node in an earlier history | Decision |
|---|---|
| It is always refused | No. It may have been down during the restore, or come from an older backup. |
| It follows only if its directory is empty or a not yet run copy | No. Three moved control replicas make a cluster a copy, and all its unmoved nodes would be refused. |
| Its claim must be among the inherited ones | Replaced by a count of claims. The list had 65 entries, so a backup older than about five hours looked like the original. |
| With an unchanged directory, it is refused if the newer node's directory has changed, or if the newer map has another fingerprint for it | Chosen. The first shows a directory that was put back, the second that a copy of the node has run. |

Each message carries the inputs of the chosen rule, so both sides refuse. A node also refuses an earlier or equally
old history that is not in its lineage, and adopts only maps that descend from its own.

At first, every restarted node of a copy exited on a diverged message. A production cluster that had moved without taking
ownership counts as a copy, so in an independent test one old backup stopped its four healthy nodes, and a drill at other
addresses stopped all five. Now the address check comes first, and only a node with a changed directory exits, on a message
from an unchanged one. Such a cluster also accepted the `--join` of its own drill; it now accepts copied files at a new
address only from an earlier history.

## What remains

- Copies that have not run, identical snapshots and drills that are killed early: see `cluster-copies.md`.
- A snapshot of running processes repeats their boot IDs, which no part of the system tolerates.

## A held erasure and health

A held erasure first made the cluster unhealthy once its deadline had passed. `tiermem up` on a moved directory would then
never have finished its start, and both format fixtures, which are copies, would have failed one day after their creation.
Running those tests under libfaketime at +400 days showed it. The hold is now only the warning `archive_shared`.
