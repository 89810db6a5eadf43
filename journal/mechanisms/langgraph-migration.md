# Mechanisms of the LangGraph migration

These are the exact rules behind [the manual's page](../../docs/guide/langgraph-migration.md). The group `.tiermem-migration` of each namespace holds *digests*, which are hashes of what was copied.

## Reruns

| Since the last run, the thread or item was | The rerun |
|---|---|
| Changed or restored in the source | Copies it again, even if it is now older. |
| Deleted in the source | Deletes it, and does the same for a single checkpoint. If it has changed in tiermem, it stays and fails. A refreshed TTL counts as a change only once the item would have expired in the source. |
| Changed in tiermem | Leaves it alone. |
| Changed on both sides | Fails, except for an item with the same value on both sides. Without a digest, and after a restore or an accepted loss, different values or an earlier expiry time in tiermem count as such a change, unless the item is marked as an unchanged copy from this source. |
| Deleted in tiermem | Leaves it deleted, and fails if the source has changed or the copy of a thread was incomplete. An item whose first copy was interrupted is copied again. To copy the others again, delete the digests. |

An emptied or replaced database deletes nothing. A rerun deletes data, or replaces an item with an older one, only if the source has the same location and still has an item of the earlier run.
For threads, it must still have a checkpoint that was then the latest of its thread. Otherwise, whatever the source lacks or has replaced fails.

### With TTLs

An item that `sweep_ttl` has deleted is copied again if the source has refreshed its TTL. Any other absent item whose copy would have expired fails, unless a rerun saw its deletion before that time.
The reason is that a concurrent sweep, or one by an earlier release, looks like a deletion.

A copy that the TTL of its namespace has deleted counts as deleted in tiermem, so a rerun warns if the namespace has a TTL. The digests are exempt from it.

### After a restore or an accepted loss

An absent copy fails if it was made before a [restore](../../docs/operations/backup.md) of the cluster, or to a shard that has accepted a loss, because it may have been either lost or deleted.
That check needs a write, so over a quota a deleted copy can fail too. It does not detect a lossy `shard repair` before cluster version 6 or a loss at cluster version 4, and the rerun then only warns.

### Without digests

A migration by an earlier release has left no digests, and a restore can separate a copy from its digest. No rerun deletes such a copy, because its source is unknown. A rerun names each such thread
that the source lacks. If the source still has one such item, the rerun also names the items that the source lacks, including those that the application has put.

These are failures in the first rerun that finds such a copy in the source, and in the first after each restore. After an accepted loss, they are failures unless an earlier rerun has failed for such copies.
Otherwise they are warnings. A checkpoint that an earlier release copied, and that was then rewritten in tiermem, fails in the first rerun, and later ones leave it alone.
