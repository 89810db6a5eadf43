# Mechanisms of backups

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/backup.md).

## Writing a backup

Each backup first lists the objects on which it builds, and starts afresh if the archive has lost one. An unchanged shard
lists them once an hour. `tiermem backup` also checks that the archive has all packs. If a shard is unavailable, it backs up
the others, and then fails. With `admin.token`, the same holds for the control group.

The leader of each shard takes one snapshot of its index. It uploads the payloads that are neither in the archive nor
in an earlier backup, then the rows that have changed, and last a [manifest](../../docs/internals/formats.md#backups). The I/O scheduler
paces all three. All rows are written again after a change of leader, a split or an erasure, after 144 increments,
and once the increments exceed the last full copy. An unchanged shard reads one row every 10 s.

Each step is committed in the log of the shard. A pack that a retained backup may need is deleted only after the
expiry of that backup is committed. The newest backup of a key range does not expire by any clock, so an outage
makes backups old, not invalid. The backup of a shard covers its children until they have their own. After `declare-lost`
or `take-ownership`, a new backup supersedes those of the discarded history. After an accepted loss or a restore, they
[stay for the retention](../../docs/operations/runbooks.md#recover-dropped-writes-and-lost-payloads).

## The restore

The restore checks for old nodes at its start, and again after the replicas are loaded. A repeated restore keeps the loaded replicas, unless the source has run since. It copies no pack.

`--accept-data-loss`: Starts a shard without a backup empty, takes an earlier backup if the newest is damaged, lacks its rows or its cluster map, or follows a dropped split that cannot be adopted, and continues if packs or payloads are missing, or an empty archive service replaces a lost one. The packs of such a shard are later deleted. In a full archive, it starts the cluster without a claim and a backup of its own, so a returning old cluster could delete its packs.

A node with a copied directory or a new address serves no shard until it has reached the control leader, which refuses a directory that has run in a drill.

## A larger, partly verified run

With 10 million objects, all processes on one overloaded machine and their directories in tmpfs, a full backup took 63 s,
111 PUTs and 1.25 GB, and the restored cluster was healthy after 108 s. That run verified the groups of the agents, but
was stopped before it had verified all imported objects.

## Rarer cases

- The first backup follows 5 to 10 minutes after `init`. A changed shard sends one LIST and two PUTs for each backup, and more only if its changes fill several objects.
- The next backup of a shard waits for the control group after a restart of its leader's node, a split, or a change of tenants, tokens or policy.
- A failed TLS handshake at an old address has no time limit if the archive is full or the claim of the old cluster is empty.
- A restore returns the writes that an accepted loss dropped, if the shard has no later backup. It splits shards if there are too few for the new nodes.
- A restore raises an older cluster version to 7. A service without its volume can make one of version 4 take older backups.
