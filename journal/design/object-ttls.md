# The TTL of an object

## Problem

Only a whole group could expire. The LangGraph stores kept expiry times in metadata, compared them with the cluster time in each client, and needed
sweeps (TIME-24). The OpenAI sessions need to keep removed items for a day without writing them again.

## Design

A commit marks the TTL of an object as unstamped, and `StampTtls` starts it, as [for a group](ttl-stamps.md). Both kinds of marks share one table and one
cursor, so the task that stamps them did not change. A stamp moves the entry to `ObjectExpiryTimes`. `ExpireObjects { time }` deletes the first due
entries of that index, up to 128 rows, and gives each changed group one new version.

Apart from the size of an entry, only the chosen options were built; the others were rejected by reasoning.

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

The quota does not count the index entry of a TTL, which repeats the path of its object.

## Cost on 300 nodes

Nothing goes to the control group. An expiry counts as a deletion for erasure and outdates the backup of its shard, so it causes the archive requests of a deletion.

| State of a shard | Entries | Other requests |
|---|---|---|
| No TTL, or only waiting ones | None. The leader reads the shard row at most five times a second, and an idle one sleeps until the first expiry time. | None |
| Commits with TTLs | One stamp for each 512 objects, and at least one for each 200 ms | One round of clock samples for each run |
| Due objects | One for each 64 objects or 16 groups, with a pause as long as the entry took. Objects that become due within 200 ms share an entry. | At most one round of clock samples a second |
| No quorum, or disputed clocks | The task fails and backs off up to 8 s. Applied entries stay applied. | One round for each retry |

## Measurements

`python/benchmarks/object_ttls.py`, and the same loop in TypeScript: five local nodes of a development build (opt-level 1) with their files in memory,
on a busy machine, one run each. Calls with and without a TTL alternate. The figures are medians in ms.

| Call | Calls | Without a TTL | With a TTL |
|---|---|---|---|
| Python, put of 1 KiB | 1,000 | 0.61 | 0.63 |
| Python, read of 1 KiB | 1,000 | 0.25 | 0.25 |
| Python, put of 8 MiB | 15 | 15.7 | 16.2 |
| Python, `ttls` of an object of 8 MiB | 15 | 0.54 | 0.60 |
| Python, put of 10,000 objects | 10 | 166 | 197 |
| Python, read of 10,000 objects | 10 | 52 | 64 |
| TypeScript, put of 1 KiB | 1,000 | 0.69 | 0.70 |
| TypeScript, put of 10,000 objects | 10 | 200 | 245 |
| HTTP, put of 1 KiB | 1,000 | 1.10 | 1.11 |
| Command line, put of 1 KiB | 50 | 9.0 | 8.9 |

100,000 objects of 200 bytes become due within a second, while one client runs turns (a read and a commit) in their namespace:

| Rows of an entry | Groups | Until the last has expired | Turn p50 / p99 before | During |
|---|---|---|---|---|
| 512 (52196ca4) | 1 | 3.2 s | 1.5 / 2.7 ms | 1.8 / 10.9 ms |
| **128** | 1 | 6.4 s | 1.3 / 2.5 ms | 2.2 / 6.4 ms |
| **128** | 10,000 | 8.1 s | 2.1 / 17.7 ms | 3.0 / 15.1 ms |

The smaller entry halves the rate and cuts the p99 of turns by 40%. A TTL is a minimum, so the turns decide. In the last row, the p99 was already high before the expiry;
its cause was not examined. No release build was measured, and no peer.

## Checks

| Check | Result |
|---|---|
| The random model test of the shard, with TTLs of values and traces, late stamps and late expiries | 48 cases passed |
| Random seeds 0 to 59, of which up to two thirds have TTLs in their history | Passed, with entries of 512 rows |
| Three rounds of the chaos run, two of them with TTLs; an upgrade from acfe92bb with TTLs after `finalize` | Passed once each, with entries of 512 rows |
| The scenarios of `clocks/object_ttls.rs` | Passed with four seed offsets |
| Python, HTTP and the command line against nodes of acfe92bb | Each refused the TTL, and wrote nothing |
