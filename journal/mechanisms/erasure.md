# Mechanisms of erasure

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/erasure.md).

## How it works

A shard records each deletion as a hash of the key of its group or namespace. Every node runs a pass three times within the
deadline, and at once if it was down for longer than that interval:

1. It catches up with its shards, and has each payload that begins with trimmed records rewritten without them, and
   [each index page with deleted rows](search.md) replaced. It waits until the deleted rows are gone and the migrations that were then running have ended.
2. It blanks the messages of recorded refusals, which quote names. A later retry of such a request
   gets the same kind of error, without the details.
3. It finds the segments with a dead payload of those groups, and has the live payloads moved out. It
   also takes segments that a crash left open, and deletes the files that await reuse.
4. It drops what DRAM knows of the groups.
5. It truncates the Raft log, rewrites the log and the index, and deletes its `quarantine` directory once all its replicas are active.
   A follower that is down at that time later needs a snapshot.

A node with copies of a shard that it has left has the leader of that shard do step 1. If no member has space, the node rewrites its segments with deleted data on its own disk.

The leader of each shard does step 3 for packs, a third of the deadline after a deletion. Files are
deleted only under the [deletion rule](../../docs/internals/architecture.md#deleting-files), so erasure cannot lose other
data. A pass of a shard covers only the packs and backups that existed at its start, and the shard records those bounds and the packs that it has selected.
After an error, a change of the leader or a split, the pass continues with the same bounds, so later writes add no file to it.
A node that restarts repeats its own pass.

If the shard has [backups](../../docs/operations/backup.md), it first writes one that shares no object with the earlier ones. It rewrites the
packs while those backups expire, and then waits for the backups that pin the old packs. `tiermem erase` ends their
retention at once. After a split, it also waits until the shards with the same ancestor have replaced their backups.

A restored cluster counts the writes that it has not restored as deleted, so they leave the archive too. So do
the writes that `declare-lost --accept-data-loss` has dropped.

A slow upload or download holds a file with deleted data for at most 10 minutes, or an eighth of the deadline. The upload
then fails without effect, and the download resumes unless its object has changed.
The export of a group with deleted or trimmed data fails
once it has delayed a pass for an eighth of the deadline. Any other export moves its remaining rows to an unnamed file in the
data directory, and continues. It holds files as a download does, so it fails if it then needs an overwritten value or a since merged record in an erased file.

Nodes and the archive are erased independently. One that is down delays its own part. A segment from
an earlier start of its node also waits for any shard that has no quorum, and the packs of a shard
that a split created wait for the shards below it that have the same ancestor. `tiermem status` is not
healthy while a running node or a shard is behind the deadline. While a copy of the cluster holds the erasure
in the archive, it shows the warning `archive_shared` instead.

A node that restarts during a call of `erase` makes that call wait for later deletions too.

## Late uploads

A PUT may reach the archive long after its sender has timed out, crashed or lost the leadership. The
shard therefore records the name of each pack before the first request. If a request stays
unanswered, the current leader creates an empty object under that name, unless the pack exists. Such
a pack is later overwritten with an empty object instead of being deleted. An upload never replaces an
object, so the late PUT fails however late it is. Erasure waits for these tombstones. A request that
the archive has refused, or that got no connection, needs none.

A pack can still reappear, if a proxy repeats an answered PUT or a service lets a running PUT replace a tombstone. The shard
therefore records each deleted or fenced pack for 17 hours. Its leader looks for it after 30 s and at each
doubling of that age, and removes it again if it exists. Each pass checks the recorded packs and the 64 newest tombstones
that may have groups of its shard. A check sends HEAD requests for a few packs, and lists the packs of the shard if that takes
fewer round trips. The listing of the scrub covers later ages.

## Cost

- Each pass rewrites the whole index of the node, which needs free space of that size, and reads the
  directory of each segment. Both are paced by the I/O scheduler.
- Each segment and each pack with a deleted or overwritten payload of those groups is rewritten. A shard uploads one
  new pack at a time. In a full archive, it deletes each old pack before the next, and ends the retention of replaced backups.
- A trim within one append or one merged payload costs a rewrite of up to 256 KiB in each pass. The new payload starts on NVMe, and no version changes.
- A group with a deleted object leaves DRAM at the next pass, until its next touch or its pin loads it.
- Each upload takes two entries in the Raft log, and each unanswered one leaves an empty object for ever.
- The index has the hashes of the groups in each pack, so a pass reads only packs with a
  deleted group. Packs from format 3 or with an unanswered PUT have no hashes; a leader reads their
  directories once in its term.

## Shard boundaries

A split accepts halves as uneven as 1 to 9 to keep its boundary short. The boundary has at most 10 characters, or 6 more than the shortest prefix that divides the shard that evenly.

## Checks

```sh
cargo test -p tiermem --test cluster erasure::           # searches the disks of real processes
cargo test -p tiermem-verify --test scenarios erasure::  # crashes, migrations and outages
```
