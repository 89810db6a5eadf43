# The TypeScript package

## Problem

Agents in Node.js had no client. A naive LangGraph.js saver passes nearly all validation tests, but stores each message again in each checkpoint. The targets were
linear storage, and half the storage time of the PostgreSQL saver.

## Binding

The addon wraps the Rust client with napi-rs, so routing and retries exist once. TypeScript checks the arguments. It refuses unknown options, because `ifversion` would
otherwise drop a condition, and unpaired surrogates, which N-API replaces, so that two names would become one. A trace crosses the boundary as one buffer with record sizes.

## Checkpointer

LangGraph's serializer takes 14 µs to write a message, and 37 to 54 µs to read one. A turn reads the history once and writes it four times, so a saver that only avoids
the bytes cannot reach half of PostgreSQL's time.

| Option | Result |
|---|---|
| Port the Python format | Rejected on paper. It has 25 modules, and MessagePack of Python classes, which JavaScript could not load anyway. |
| Serialize whole values, and share content-defined chunks | Rejected by the figures above. Fixed chunks remain for values that are no lists or maps. |
| One content-addressed object for each message | Rejected on paper: a checkpoint then lists all their names, or a read walks a tree. |
| One trace for each path of the state; a checkpoint has runs of offsets | Chosen. A fingerprint of each object detects changes in place, so unchanged ones are not serialized. |
| Also cache deserialized messages, and return copies | Chosen, for the default serializer only. |

Storage time of a turn relative to PostgreSQL with pglz and lz4, on a loaded machine with a development build of the addon:

| Change | 50 turns | 200 turns |
|---|---|---|
| Traces and fingerprints | 0.56, 0.66 | 0.44, 0.54 |
| With the copies | 0.43, 0.49 | 0.20, 0.26 |

The rest is mostly the five commits in sequence that LangGraph waits for. Two more measurements of 50 turns gave 0.41 and 0.49, and, under a higher load with a release
build of the addon, 0.47 and 0.54. None ran on an idle machine.

A one-off differential test found no difference from `MemorySaver` in 200 random runs, resumes, forks and updates, with subgraphs, `Send`s, a delta channel and two savers.
A new saver read 800 messages in 72 ms from NVMe and 250 ms from the archive, in one measurement each. Unlike Python's, it does not merge old appends into pages.

The Python saver tracks each run through private objects of LangGraph. This one first had no state of a run, but three rules:

- A checkpoint is conditional on the head of its checkpoint namespace, and the cache is valid only for that head. This covers late commits, other workers and restores.
- A checkpoint that inherits a channel needs its parent, so a run cannot restore a deleted thread.
- Pending writes are an unconditional append, apart from the fence. An answer to an interrupt records the trace length that it has seen, and replaces only older ones.

They were not enough: a run could [restore its deleted thread](../bugs/js-1-run-restores-deleted-thread.md), and two runs could
[mix their delta writes](../bugs/js-2-overlapping-runs-mix-delta-writes.md). Each run now keeps the fence and the owner that it has read.

## Store

The Python store evaluates filters a second time in the client, for values that are too large for attributes. This one omits the largest fields instead, and refuses a filter that needs one.

## Session

The SDK's compaction session calls `clearSession` and then `addItems`, and has no hook for one commit. Deferring the clear would also defer that of a user. It does test the wrapped
session for a private symbol, so the session refuses it there, at construction. `TiermemCompactionSession` runs the same class on a copy in memory, and commits the result.
