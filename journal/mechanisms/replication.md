# Mechanisms of commits and reads

These are the internal rules and thresholds behind [Architecture](../../docs/internals/architecture.md#commit).

## Replication

Metadata goes through Raft with five voters, so a committed entry is on three disks. Each payload has
three local copies on distinct nodes, or a verified copy in the archive. A payload is
immutable and at most 1 MiB; a larger value is a list of payloads.

Each [event loop](runtime.md#threads) of a node drives a fixed share of its replicas. Each round produces one write to the shared
Raft log and one message batch for each peer. The index is an LSM tree without a journal. It is
flushed every 5 s, or up to every 15 s once it has 16 MiB, and the Raft log is truncated only through the flushed position.
Older entries stay only for a member that lacks them. A replica that
lags beyond `cluster.log_retention` pulls a snapshot, paced by the I/O schedulers of both nodes, into a new key prefix, and one index write
switches to it.

Unflushed and recently used index rows share one hash table of about 160 MiB. Flushes and compactions
are background work of the I/O scheduler, with a minimum rate; they run at full speed while the write
buffer is full or reads visit too many tables.

Deleted segments and replaced tables shrink in paced steps of 1 MiB, because a large discard stalls the disk. New segments reuse the files of deleted ones.
While a node that is at most half full uploads under load, up to 4 GiB of such files wait up to 60 s for that reuse, and count as used space.

## Commit

A small commit takes one round trip between the nodes. Its bytes go to three nodes, which write them to segments and not to the log:

1. The leader proposes one entry with the request ID, the conditions and the operations. The payloads travel beside it as an
   *attachment*. The two preferred voters get both at once.
2. Each of the three writes the payloads and a *record* of the entry to its own segments, and acknowledges the entry after that fsync.
   Its Raft log gets the entry only with its next write. Up to 8 KiB of trace records and blobs are *staged* in the segment of the
   short-lived payloads, so that a turn takes one sync. Step 5 writes them again, in one batch, to a segment of long-lived ones.
3. Applying the entry checks the request ID and the conditions, and assigns the version. The leader then answers.
4. At most every 100 ms, the two lazy voters get the committed entries, without attachments. A late entry goes to them at once, with its attachment.
   Such hedges, and changes of the preferred voters, may add 1/16 of the attached bytes and 640 KiB/s for each shard. That limit is lifted after
   200 ms without a commit.
5. The payloads are *unlocated* until the shard has 256 KiB of them, or for 1.5 s. The leader then asks the members for the locations of their
   copies, and commits them all with one entry. If fewer than three are usable, as after a restart, further members first *write back* a copy.

| Event before step 5 | Rule |
|---|---|
| A read or a backup | It uses the copy of the leader, or asks all members by payload ID. |
| A restart | The node appends the records that continue its log. If the attachment of an uncommitted entry is missing, the log ends before that entry. |
| A failed read at a restart | It is repeated. After 2 s, the node skips the block if three other replicas of each shard answer. Otherwise it exits after 12 s. |
| A restart without the index, or with a skipped block | No segment of an earlier boot is deleted while its directory names an unlocated payload, or before the node has rejoined the shards of its keys. |
| The release of a segment | A segment is *pinned* until its payloads have their locations or are deleted, and the log has committed their entries. |
| A segment write that fails or takes 1 s | The log stores the attachment, and keeps it until a repetition succeeds. A full tier thus blocks neither elections nor deletions. |
| A migration, a split, the removal of a voter, an erasure, or the segment check of a restarted node | It waits for the locations. |
| An accepted loss of all copies | Each surviving member first searches its segments of earlier boots. If all have read them and found no intact copy, the payload gets locations in damaged files, like any other lost payload. |

If the group has a TTL, a later entry [starts it](../../docs/reference/placement.md#ttl). The commit does not wait for that entry, for the
archive or for a migration.

In these cases, a commit takes two rounds, and writes its *payloads first*:

| Case | Reason |
|---|---|
| It is streamed, exceeds `nvme.max_inline_commit_size` (256 KiB), or has over 64 KiB of names and metadata. | Later entries of the shard would wait behind it. |
| The tier is nearly full, or the leader is draining or much fuller than its peers. | An appended entry can no longer be refused, and the leader always stores an attachment. |
| The shard has 2 MiB of uncommitted attachments or 64 MiB unlocated, cannot commit locations, or is about to split. | The unlocated payloads must not grow further. |
| The shard has 4,096 unlocated payloads of this leader, or all shards that the node leads have 16,384. | Each costs memory, time at a boot, and space in the report for `declare-lost`. |
| The shards that the node leads have 3 MiB of uncommitted attachments, or a responsive member is full. A node is full for 1 s after an attachment has found no space. | The logs would take the attachments, and use up their reserve. |
| A write of the leader has taken 0.5 s within the last 5 s. | Only this path can avoid the disk of the leader. |
| The leader has [applied entries early](#early-apply). | The same. |
| The node leads over 1,600 commits/s, and its tasks run on the [pool](runtime.md). | The entry with the locations costs [a tenth of the peak rate](../design/saturation.md). |

The leader and two other members then fsync the payloads, and a member that fails or is late is replaced by the next one.
The entry has only the ID, checksum and locations of each payload. If a holder has restarted in between, the entry has no
effect, and the leader copies again.

Holders and preferred voters follow one order. A peer that acknowledges appends 1.5 times as slowly as the
second fastest comes late in it, and a [slow node](../../docs/operations/slow-nodes.md) last. If the first three are in one zone, the best member of another zone
becomes the third. For a zone without a majority of the voters that is mandatory, also for hedges, write-backs and repairs.

## Early apply

A late attachment also goes to the lazy voters if it lacks only the write of the leader. Once three followers have committed an entry that the leader has not stored:

| Subject | Rule |
|---|---|
| Applying | The leader applies the committed commands to rows in memory, each in its own transaction, and answers their callers. It applies them to the index once it has stored them. |
| Barriers | It stops at an entry of consensus (`Rejoin`, configuration, core), at a split, and at a command that fails. The control group applies nothing early. |
| Memory | The entries, attachments and rows of the early commands of a node take at most 64 MiB. |
| Reads, migrations, backups, erasure | They see the early rows, through `Shard::take_snapshot` and `ShardView::applied`. |
| Flushes, truncations, snapshots for peers, pins, releases of segments, repairs of rows | They see only the index, through `Shard::take_stored_snapshot` and `ShardView::stored`. |
| New commits | They write their payloads first, to three other nodes. Three followers get each entry at once. |
| The end of the term | The early rows stay until the index has their entries. A leader whose write takes 2 s passes its role on. |

## Read

1. The leader confirms its role, without a lease. It runs a round of heartbeats that starts after the
   read has arrived, and that concurrent reads share. While 95% of the confirmations take under 3 ms, a round goes to
   three of the four other voters, and to all if it is late. A follower that has heard from the leader in its current tick
   answers on the task of the connection, from its published term.
2. It resolves the read in one snapshot of the index.
3. It fetches exactly those payload IDs: from DRAM, its own disk, a responsive peer, or the archive,
   in that order. It verifies each checksum, and tries the next copy after a failure or the [hedge delay](../../docs/operations/slow-nodes.md#hedges). A
   holder that is responsive and not slow gets 2 s before the archive is tried, unless it [has stalled](slow-nodes.md#stalled-holders).

For a read of up to 1 MiB that does not need the archive, steps 2 and 3 run during step 1. They are repeated
if the group differs in the confirmed snapshot.

A native client may replace step 1 with [term queries](../design/one-round-trip-reads.md), which has their rules and thresholds.

If all copies of a payload have gone, the read looks the same ID up again. If the version has been
collected, the read restarts. A streamed read asks the holders to keep its files until it ends, or
until the client has not read from it for 1 to 10 minutes.

## Flow control

Two nodes use separate connections for control messages, Raft appends, foreground calls, large transfers and background
calls, so bulk data does not queue in front of a heartbeat. A leader has about 2 MiB of entries in flight to
each follower. A connection holds at most 64 MiB of unanswered requests and 64 MiB of payload responses, and
drops those whose caller has left.

A frame with only responses to appends, or those of the connection task to read rounds, returns over the connection of the latest request. It takes the sender's own
connection if the leader supports only version 7, or if the latest attempt to connect to the leader has failed. All other heartbeat responses take it too,
so a leader that accepts no connection loses its quorum (NETWORK-13).

A follower is sent a heartbeat after 100 ms without a heartbeat or an append, and in the next tick if an append is unacknowledged.
Appends count only while all members replicate normally, and for at most 500 ms.

Client calls, migrations and archive requests pass the [admission control](../../docs/reference/overload.md) of the node. Admitted work
shares threads, sockets and the disk in arrival order, so the node keeps small calls fast by admitting little else. Large
reads and commits are planned, fetched and written in steps, and end when their client leaves.
