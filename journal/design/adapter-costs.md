# Storage, recall and maintenance costs of the LangGraph adapters

Bytes, calls and objects below come from `cargo xtask bench-adapters` and do not depend on the machine. The
times are CPU times of one thread, as minimums of seven repetitions on a loaded machine. The end-to-end
latency of a release build on an idle machine has not been measured.

## Linear storage

The docs promised linear size, but only a list that continued in one channel of one checkpoint namespace
had it. Each call of a subgraph has a new namespace, and stored the whole history four times: as its input
dict, as the write of its start node, as its own list, and as its write to the parent.

| State, MB after 50 and 100 turns | Before | After |
|---|---|---|
| Agent | 0.50, 1.01 | 0.50, 1.01 |
| Agent in a subgraph | 18.5, 72.7 | 0.96, 1.91 |
| Agent two subgraphs deep | 36.5, 144.5 | 1.40, 2.79 |
| State sent to two tasks with `Send` | 19.1, 75.9 | 0.63, 1.22 |
| Growing dict | 2.84, 10.7 | 0.61, 0.98 |
| Growing dict with one edit a turn | 3.02, 11.1 | 0.87, 1.58 |
| A list and a dict inside a dict | 15.7, 61.5 | 1.56, 2.44 |

| Option | Verdict |
|---|---|
| Content-defined chunks of the serialized value | Handles every type, but gains nothing under encryption, and the list of chunk hashes is quadratic. |
| One log for the whole thread | Parallel subgraphs and pending writes would conflict on its end. |
| An index tree for nested values in each record | A dict of n long values costs n entries in every record. |
| Flatten a value into items with brackets, and let it borrow slices of other logs | Chosen. Each log keeps one writer. |

A value borrows only if its channel has no previous value, and only from its own and enclosing graphs. The
root graph thus never depends on the logs of finished subgraphs, and its recall stays one log. A commit that
borrows is conditional on the record that lent the items, which extends the existing rule for parents.

Wrong guess: that a `Send` occurs only in a list. The first version stored 38.6 MB for that case, because
each pending write holds one bare `Send`.

Dataclasses and Pydantic models stay whole. Storing one without its long fields would run its validators on
incomplete data. A delta or transcript channel has no log from which a subgraph could borrow.

## Recall of a long thread

A thread of 1,000 turns was 4,002 objects, each a separate read from NVMe. Merging every 64 chunks into a
page makes that 96 objects, with the same two calls and 3.6 MB.

| What happens to the merged chunks | Verdict |
|---|---|
| They stay | A third more stored bytes. |
| They are deleted | Every active thread would start erasures, which rewrite its segments and evict it from DRAM. A stale writer's condition that its chunk is absent would also hold again. |
| They are overwritten with no data | Chosen. The record names the end of the pages, so a read skips their rows. |

LangGraph's own deserialization of these 4,000 messages takes 50 ms, and the adapter adds 16 ms. Building
messages without their validators would be faster, but would return something else than every other saver
for a message that was changed in place. It is not done, and the benchmark reports that time separately.

## Vector search

| Search of 1,536 dimensions | Before | After |
|---|---|---|
| 1,000 memories | 1 read, 1,000 objects, 6.4 MB | 2 reads, 122 objects, 1.8 MB |
| 12,000 memories | 12 reads, 12,000 objects, 76.5 MB | 2 reads, 346 objects, 19.3 MB |

The index has each vector rounded to integers, and the norm of the rounding error, which bounds the error
of any cosine. Only items whose upper bound reaches the tenth best lower bound are read and scored exactly.

| Bits | Error norm | Candidates among 12,000 random vectors |
|---|---|---|
| 4 | 0.146 | 12,000 |
| 6 | 0.033 | 3,045 |
| 8 (chosen) | 0.008 | 50 |

Scoring the 12,000 rows takes 9 ms. Scoring on the server would avoid the transfer of 19 MB but not their
read from NVMe, and would give payloads a meaning that the server does not know today. It is the next step
if the transfer misses the target.

| Layout | Verdict |
|---|---|
| Pages by key range or by hash | Random keys rewrite about 100 KB for each put. |
| The page number in the item | Indexing existing items would rewrite all of them. |
| 63 slots for recent commits, merged into a page when all are used | Chosen. The digests of its items in a page's metadata let a deletion find it. |

Rows are removed in the commit that deletes their item, because a vector reveals its text. Over a quota
such a commit cannot put the rewritten page, so it deletes the index instead. Rereading the code found that
the first build could miss an item put between its scan and its first commit; it now publishes its state
first.

## One namespace on one shard

| Option | Verdict |
|---|---|
| The adapter hashes threads over many namespaces | Breaks `set_ttl` and `delete_namespace` on the documented name, and needs a second lookup for existing threads. |
| The server hashes group names | Changes the stored keys, and ordered listings would need every shard. |
| The server splits early if one namespace dominates a shard | Chosen. No data changes, and other applications gain too. |

The check looks at the namespace of one recent request, so it scans nothing. It stops at one shard a node
for the namespace and six a node for the cluster, because shards never merge. With ascending thread IDs, new
threads still go to the last shard until that splits by load.

With default settings on five nodes, 5,000 threads ended in five shards of 629 to 1,252. Their leaders were on
only two nodes five minutes later, with the cluster mostly idle: the balancer does not consider namespaces.

## Maintenance without scans

`sweep_ttl` and `delete_for_runs` made one read for each group, and took 19 s for 20,000 with nothing to do.
They now make two listings for each shard of the namespace, and read no group.

| Option | Verdict |
|---|---|
| An index in extra groups of the namespace | A second commit that is not atomic with the data, on a central group. A namespace TTL would expire the index, and expired threads would leave their IDs in it. |
| The same in another namespace | `delete_namespace` would no longer erase a user. |
| A filter that the server applies to each group | Few calls, but still a scan. |
| An index of tags in each shard | Chosen. |

A tag is an object with a reserved name and not a new field. Conditions, export, import, quotas and erasure
then needed no change, and one function removes a tag's row with that of its object. A flag in the commit
keeps the replay of format 3 entries exact.

The hard part was data without tags. A marker that a namespace has been indexed would become wrong when an
old export is imported into it. Instead each group has its own marker, and the shard counts them: if the
count equals the group count, no group is unknown.

A store group has one tag, a lower bound of its expiry times. A tag for each item would make every read that
refreshes a TTL delete an object, which starts an erasure. The sweep moves the bound.

Rereading the code found that the prune marker, a put, would have made a prune fail over a quota. A refused
prune now retries with only its deletions.

## Migration from other backends

`JsonPlusSerializer` does not fail on a class that it cannot import; it returns a substitute. A command that
ran outside the application and copied with `list` and `put` would lose those values, and a comparison
through the same serializer would pass. The command therefore decodes only lists and dicts and keeps all
other objects as bytes. It reads through the frameworks' own savers, which know their older schemas, and
takes from SQL only what they do not return: keys, task paths, expiry times and vectors. Progress is an
object in each thread and not a local file, so any machine can resume.
