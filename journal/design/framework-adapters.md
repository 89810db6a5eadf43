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

## A second profile (shared)

The load average was 6 to 80, so only figures of one run compare. Before any change, 50 turns took 50.1 ms
against 78.8 (pglz) and 66.5 (lz4), after the fsync pacing had stopped delaying a lone client.

| Part of a turn at 50 turns | Wall, ms | CPU of the calling thread, ms |
|---|---|---|
| 1 `get_tuple`, with one read | 2.7 | 1.5 |
| 5 `put`, in sequence, with one commit each | 4.9 each | 1.1 each |
| 4 `put_writes`, concurrent with the puts | 4.7 each | 0.4 each |

No call has a round trip to spare, and a blocking call has one thread hop in each direction. The 10th
percentile of a bare call was 0.53 ms for a read, 1.08 ms for a commit without a payload and 2.36 ms for
one with 1 KB. The fsync round of the payloads is therefore the largest single cost.

| Change | Result | Verdict |
|---|---|---|
| Match the unchanged prefix with one list comparison, and call no Python function for each item | Encoding 800 messages: 0.91 to 0.48 ms. Median CPU of a put over 200 turns: 2.13 to 1.77 ms; no change at 50. | Kept. Its effect on the storage time is within the noise. |
| Keep the text of a message out of its packed fingerprint, and compare it by identity | 0.66 ms and 1.85 ms | Slower: copying the fields costs more than packing the text. |
| Zero a segment ahead of a lone writer | Three concurrent 4 KiB fsyncs: median 0.96 ms as appends, 0.68 ms in written blocks | Not built. It would save about 0.3 ms a commit. |

Wrong guess: that the adapter was still the cost. With the change, one run gave 0.61 and 0.71 of pglz and
lz4 at 50 turns, and 0.59 and 0.70 at 200; two runs at a lower load gave 0.58 and 0.67, and 0.46 and 0.60.
Five commits against PostgreSQL's nine are 0.56 at equal latency, so a short conversation meets the target
only with a commit that needs one round of fsyncs. In the turns 151 to 200, full garbage collections of
Python took 9.6 ms a turn, and the restoring of messages triggered them.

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

At commit 41ad3f4 on an idle machine, the shares of storage time were 0.55 and 0.69 at 50 turns, and 0.45 and 0.64 at 200. The earlier
idle run had 0.60, 0.75, 0.37 and 0.53. All three savers were slower this time, tiermem by 8% at 50 turns and by 56% at 200, and
PostgreSQL by 18 to 29%. I did not find out whether the machine or a change explains the larger step at 200 turns.
