# Mechanisms of splits

These are the internal rules and thresholds behind [Architecture](../../docs/internals/architecture.md#splits).

A shard splits between two groups when it exceeds a [limit](../../docs/reference/configuration.md#splits) of size or load,
when the cluster has too few shards for its nodes, or [on request](../../docs/reference/cli.md#shards). It keeps its ID and
its lower keys. The child starts on the same nodes, and the balancer moves it later.

1. The control group records the key and reserves the ID of the child.
2. The parent commits one `Split` entry. Each replica freezes its rows, and puts an empty key prefix
   for each half on top of them. This takes constant time.
3. The child elects a leader. Its replicas tell clients of it, whether or not the control group is up.
4. The leader of the parent reports the split, and the control group adds the child to the map.
5. In the background, each half deletes the groups of the other through its log. Each node then copies
   the remaining frozen rows into the two prefixes.

Both halves start as the whole state, so they inherit the version counter, the results of requests and
their floor, and the fences of files. Until step 5 ends, both count all groups and bytes, and neither
splits again.

| During a split | Outcome |
|---|---|
| A read | It is answered only from a snapshot that owns the group. Otherwise the client goes to the child. |
| A commit or upload | The parent passes the entry to the child, with the copies that it has written. |
| A migration | It continues for the lower keys. The child plans its own. |
| A restart or an old disk | The child replica is active only if the split follows the `Rejoin` of this boot. |
| A replica that skips the entry through a snapshot | It first downloads the child from any replica, also while the child has no quorum, and keeps its old rows until then. |

A boundary is permanent, so it has no namespace name: it is the hash of a namespace and, inside one, a
short bound of group names. Keys are compared with it without their namespace name.

A namespace may span shards. A listing continues from one shard to the next. Its deletion is applied shard by
shard in key order. It is complete when the call returns, but not atomic, so repeat it after `OUTCOME_UNKNOWN`.
Shards never merge.

The first shard of a namespace has its authoritative overrides. The leader of each later shard copies them from there
before a change returns, after its election, and every 30 s, so the shards also agree after concurrent changes,
an interrupted call or a restore. It reads them again before it deletes groups by the TTL of the namespace.
If the restored groups of a namespace come from backups with different TTLs, the longest applies to all.
