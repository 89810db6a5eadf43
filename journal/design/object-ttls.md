# The TTL of an object

## Problem

Only a whole group could expire. The LangGraph stores kept expiry times in metadata, compared them with the cluster time in each client, and needed
sweeps (TIME-24). The OpenAI sessions need to keep removed items for a day without writing them again.

## Design

A commit marks the TTL of an object as unstamped, and `StampTtls` starts it, as [for a group](ttl-stamps.md). Both kinds of marks share one table and one
cursor, so the task that stamps them did not change. A stamp moves the entry to `ObjectExpiryTimes`. `ExpireObjects { time }` deletes the first due
entries of that index, up to 512 rows, and gives each changed group one new version.

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who selects the objects? | The apply. The entry has only a time, so it may be delayed or repeated, and a write before it has already left the index. | The leader lists names with versions, as for groups. That puts names into the log, and needs a scan on the leader after each apply. Groups need it only to confirm the TTL of their namespace. |
| What is the key of an entry? | The time and the mark. The value is the key of the object. | The time and the name. Long keys take memory in the index, and the cursor in the shard row would have a name to erase. |
| When does an entry leave? | With its object row, also when a deleted group is collected. A due object that a deletion or a split hides only loses its TTL. | When it is due. The names of a deleted user would stay for the length of the TTL. |
| How is a TTL refreshed? | `ttls` of a commit, for values and traces, without payloads. | A put alone rewrites the embeddings of a store item for each read, and cannot keep a cleared session in a full tier. |
| Does `ttls` change the version of the object? | No. The version of a value is the slot of its payloads, and its bytes are the same. | |
| What does an append do? | It restarts the TTL of its trace, as a commit does for a group. | If the TTL kept running, a record could expire right after its commit. |
| What does an export have? | The duration, as for a group. | The remaining time would make an old export import nothing. |
| How does an import survive expiries? | Its commits have `defers_ttls`. The commit that deletes the marker queues the group, and the garbage queue marks its objects. | Each page is conditional on the version before it, so a TTL of a second would fail every import of a large group. Postponing the due objects of a marked group would rewrite an abandoned import for ever. |
| What does a read show before the stamp? | Now plus the TTL, like `explain`. | No time, which a read right after a put would always get. |

## What it changed elsewhere

- A version no longer proves a commit. NAMESPACE-8 took a version above the counter of the restore for "written since the restore". An object that expires at
  the start of the restored cluster would have let a shorter TTL of the namespace delete its group. A group therefore keeps `commit_version` after an expiry.
- A value row omitted its extension if that was empty, and older replicas compare row bytes. The TTL is a second extension, so rows without one are unchanged.
- The time of the recorder of histories now counts microseconds, so the model of a group can reject an early expiry. No call records an expiry: the model
  notes which objects may have expired, and the next read decides.
- An expiry drops the search page of its document, like a deletion. The next commit or search schedules a new one.

## What remains

A node of cluster version 7 drops the unknown protobuf fields. The clients, and the nodes that forward, check the cluster version before each attempt, and HTTP
refuses unknown fields. A generated gRPC client must check `Routing.cluster_version` itself. An encoding that version 7 refuses would burden the API for ever.

The first entry of the index is found by a scan from the cursor. If short TTLs alternate with many refreshed long ones, each expiry steps over the tombstones of
the long ones until a compaction removes them. The index of groups has the same cost. A bound on tombstones cannot be part of an apply, because replicas differ in them.

## Cost on 300 nodes

Nothing goes to the control group. An expiry counts as a deletion for erasure and outdates the backup of its shard, so it causes the archive requests of a deletion.

| State of a shard | Entries | Other requests |
|---|---|---|
| No TTL, or only waiting ones | None. The leader reads the shard row at most five times a second, and an idle one sleeps until the first expiry time. | None |
| Commits with TTLs | One stamp for each 512 objects, and at least one for each 200 ms | One round of clock samples for each run |
| Due objects | One for each 256 objects or 64 groups, with a pause as long as the entry took. Objects that become due within 200 ms share an entry. | At most one round of clock samples a second |
| No quorum, or disputed clocks | The task fails and backs off up to 8 s. Applied entries stay applied. | One round for each retry |

## Measurements

