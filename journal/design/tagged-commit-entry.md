# One tagged commit entry

## Problem

The commit entry was positional. An operation or a payload could not gain a field, so two fields had become pseudo-operations
(`SetInitialOffset`, `SetTtlStart`), and the inline bytes were a parallel list in a MessagePack extension with field names. That
extension was encoded into a growing buffer and then copied into the entry, and each replica copied the bytes out again.
Compression and search need fields in payloads and puts.

## Options

The commit of the benchmark's turn: puts of 8 KiB and 4 KiB, and an append of two records of 1 KiB. "Inline" has the 14,336
bytes in the entry, and "located" has three locations for each payload. The instructions come from Cachegrind, as the difference
between 3,000 and 1,000 iterations, and include allocating and freeing with mimalloc. The encoders were compiled with `rustc -O`,
against the dependencies of a development build. The machine has no hardware counters, and no time was measured.

| Encoding | Inline: bytes | Encode | Decode | Located: bytes | Encode | Decode |
|---|---|---|---|---|---|---|
| f5579644 | 14,571 | 31,702 | 9,779 | 429 | 7,274 | 11,606 |
| prost, best case | 14,586 | 5,116 | 6,122 | 499 | 6,830 | 10,428 |
| postcard values with tagged optional fields; tags read by postcard | 14,557 | 4,816 | 6,906 | 425 | 5,790 | 11,743 |
| **The same, with tags read directly and inlined value decoders** | **14,557** | **4,816** | **6,298** | **425** | **5,790** | **11,135** |
| Version 5 through `compat` | 14,571 | 34,198 | 10,109 | 429 | 9,958 | 11,942 |

The row of prost is a lower bound: flat messages with fixed-width numbers, and no conversion from or to the domain types. Even so
its entry is larger than that of f5579644, by 16% with locations. It would need a second set of types. It also skips unknown
fields, and a replica that skips a field diverges silently. So an unknown tag of the chosen format is an error.

The first version decoded a located commit 1% slower than f5579644; the fourth row fixed that. Until `upgrade finalize`, the
conversion costs about 2,600 instructions on the leader and 330 on each replica.

The programs that counted the instructions and recorded the fixture are in the commit "Record how the commit entries were measured".

## Decisions

- `entry.rs` lists the fields of each record once, for both directions. A field that is missing there, or a field of a commit or an
  operation that is missing in `compat.rs`, does not compile. A new field of `NewPayload` needs `#[serde(skip)]`, or the recorded log fails.
- The entry starts with the byte 127, and is no variant of `Command`. So no code after the decoder can tell the encodings apart.
- Only inline bytes share the buffer of the entry. The group key is copied, because a clone of it may outlive the apply and would retain the buffer.
- `RestartTtl` of format 3 is gone too. It was the last operation, and apply then raised the start to the write time, so it converts to the later of both times.
- `compat` refuses pseudo-operations at other positions than the proposers used. The history of `node/data/commit.rs` up to f5579644 shows only
  one TTL operation at the end, and an initial offset directly before its append. Only tests built other orders.
- A commit that follows its group to a child shard was sent as a positional `Command`, which would drop each later field. The call
  `WriteWithToken` of version 6 now carries the entry, and the receiver encodes it again for the version of its own shard.

## Evidence

A comparison of two encodings in one build cannot show that apply has kept its effect, since both use the new code. So
`tests/fixtures/log-5.bin` has 300 entries that the code of f5579644 generated at random, encoded and applied, with each outcome and a
checksum of all rows: 223 applied commits, 63 refusals, 9 duplicates, 3 with stale locations, and 2 other commands. The first 50 have the shape of format 3.
The test replays them as recorded, converted to version 5, and converted to version 6.
