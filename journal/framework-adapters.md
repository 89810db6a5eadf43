# Framework adapters

## The problem

A LangGraph tool-calling turn makes 10 checkpointer calls: 1 `get_tuple`, 5 `put` and 4 `put_writes`.
Four of the puts carry the whole message list, so the stored bytes are quadratic in the length of a
conversation. The targets were half the storage time of the PostgreSQL saver and a tenth of its
bytes, with three fsynced copies on both sides. The five puts are sequential, so the floor of a turn
is five commit latencies plus the CPU time to decode the history and to find what is new in it.

Figures marked "shared" come from a machine with a load average of 30 to 65 on 32 cores. Byte counts
do not depend on that. Its CPU times are minimums of 15 interleaved repetitions.

## Storing lists

| Option | 50 turns (178 KB) | 200 turns (713 KB) | Verdict |
|---|---|---|---|
| The whole list in each checkpoint | 18.19 MB | 286.6 MB | Measured by switching `is_item_list` off. |
| PostgreSQL saver: the same, compressed | 8.5 MB | 127 MB | |
| Runs of an append-only log of items | 0.54 MB | 2.16 MB | Chosen. |

The rest is three times the conversation: each message is also a pending write, and a turn has five
records. Options that were rejected without being built:

- A byte suffix of the serialized list. It serializes everything at each put, and gains nothing with
  encryption or after an edit near the start.
- A chain of suffixes, each naming its predecessor. A read follows the chain, and a prune must
  rewrite it. Runs of one log need one range read, and a sliding window is a single run.
- A trace as the log. A record is limited to 16 MiB, and checkpoints of 80 MB must work.
- One object for each item, named by its hash. The list of hashes in each record is again quadratic.

A put is one commit without a read. It is conditional on the version of the parent record, whose
existence implies that of everything it refers to, and on the absence of the new chunk. That covers
forks, prunes and deletions by other processes without a lock or an epoch object.

## CPU time for 800 messages (shared)

| Step | Option | ms |
|---|---|---|
| Put, four times a turn | Serialize the list, as the PostgreSQL saver does | 3.6 |
| | Serialize each item and compare the bytes | 5.2 |
| | Pack the fields of each message as a fingerprint, and compare that (chosen) | 1.7; 2.2 with the matching |
| Get, once a turn | Deserialize the list, as the PostgreSQL saver does | 14.2 |
| | Deserialize each item: the first read in a process | 14.2 to 17.3 |
| | Restore each message from its fingerprint (chosen for later reads) | 3.9 |

Comparing items by identity would be nearly free, but a node that changes a message in place would
lose the change. Returning cached message objects has the same fault. Fingerprints also keep the
deduplication with a cipher whose output is random.

Wrong guess: that serialization in `put` was the main CPU cost, at about 15 us a message. It is 4.5,
and the fingerprint saves only half of it. Validation in `get_tuple`, 18 us a message, was the larger
item, which a per-method CPU timer showed only after the first version was complete.

## Storage time of a turn

Idle machine, medians of three runs in ms, with at least 2 ms between shared fsyncs in the server:

| Version | Turns | tiermem | PostgreSQL, pglz | PostgreSQL, lz4 |
|---|---|---|---|---|
| 1cb6464: every get deserializes | 50 | 26.2 | 44.4 | 35.1 |
| | 200 | 46.2 | 103.4 | 71.9 |
| 37122a2: messages are restored from fingerprints | 50 | 26.0 | 43.0 | 34.4 |
| | 200 | 37.5 | 100.7 | 70.9 |

The server also changed between the two, so the gain is not that of the adapter alone. Only the
comparison with pglz at 200 turns meets the target. Extrapolated to an empty history, our turn takes
22 ms, or about 4 ms for each sequential commit. A commit 1 ms faster would meet the target at 200
turns against lz4 and at 50 against pglz; lz4 at 50 turns needs about 2 ms.

With `durability="sync"`, in which no put overlaps the graph, two runs of 50 turns at 1cb6464 gave
24.7 and 26.4 against 38.8 and 42.7 (pglz) and 30.2 and 32.1 (lz4).

"Storage time" is the time during which at least one call runs. A sum over calls would flatter us:
the PostgreSQL saver holds one lock, so its concurrent calls would count their waiting twice. Its
default compression, pglz, is slow, so lz4 is measured too. Its bytes exclude indexes, row headers
and WAL. Acknowledging a put before its commit would remove most of our remaining time, and was not
considered, because it would break the equal durability.

## Delta channels

Snapshots are plain values, not logs: the checkpoints between two snapshots refer to neither, so the
parent's version could not protect a shared log. The history is one read with a reverse range for
records, one for writes and one for each channel's newest value. The step counter of the cached
checkpoint sizes the pages; without it they cover 1,000 steps.

A channel without a value is not necessarily a delta channel: every consumed trigger looks the same,
and treating it so would make a prune keep everything. The names come from
`counters_since_delta_snapshot`. `delete_for_runs` uses the same retention rule, since it could
otherwise silently shorten a live conversation.

## Store and session

- A store namespace is a group, so an idle user sinks as a whole. The group TTL of the server does
  not fit per-item TTLs that reads refresh, so the expiry is object metadata, which sweeps and
  namespace listings read from the index without recalling cold data.
- `InMemoryStore` keeps the vectors of replaced values and lists namespaces that are empty, so the
  random comparison rebuilds it from the live puts before each read.
- A session is one object for each item, with a read of the last name and a conditional commit. Names
  from a clock would save that read, but would reorder items when clocks differ.

## Faults found

Rereading the code found that `delete_for_runs([""])` selected every checkpoint without a run ID.
The random comparisons and the users' cases found no fault in the adapters or the server.
