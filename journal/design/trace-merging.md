# Merging the records of a trace at their upload

## The problem

Each append is one payload with one row, for ever. A read of 100,000 records that were appended singly looked up 100,000 rows, and took 117 ms, against 18 ms for the same
records in batches. Each later migration of the trace changes all those rows again.

## The design

An upload has the bytes of its payloads in memory. It joins consecutive small ones of a trace, and puts the result into the pack in their place.

1. It finds the runs. A payload row does not name its trace, so it reads the objects of the group, at most 16 for each candidate, and bisects the chunks of each trace by version.
2. It decompresses the sources, joins them and compresses the result. After it has computed the new checksum, it compares the stored result with the sources, and verifies the checksum of each source.
3. After the PUT, it writes the warm copies. The pack waits for its marker, and is read back.
4. `MergeTracePayloads` exchanges the rows. It has no effect unless the epoch, `created_version`, the trim offset and all source IDs are unchanged, and the new locations can take a reference.
5. The sources of a refused merge are uploaded unmerged by the same attempt. A trace that is trimmed with each commit thus still reaches the archive.

The state machine of the attempt does not know of merges. Its cutover scans the rows anyway, and finds a payload that has its final locations. No row has a new format.

| Limit | Value | Reason |
|---|---|---|
| Merged payload | 64 KiB and 1,024 records | A read of the last record fetches the whole payload, and decodes its chunk. |
| Source | 16 KiB | A larger one would be written again to save at most three rows. |
| Sources of a merge, and of an entry | 256 | Every replica applies an entry in one step. |
| End of a run | Each commit with a live value | The merged payload takes the version of its last source, so that commit keeps exactly its siblings. |

The chunks of a run are joined, and divided again at its ends. Without that division, each merge would extend the chunk of the previous one.

## Options that were not built

- **A merge before the upload, with three local copies,** as erasure replaces a trimmed payload. It is independent of the archive, but writes three copies instead of one, and changes each row twice.
- **A merge as its own attempt.** It needs a second pack and a second marker, and separates the trace from the other objects of its group.
- **The local copy before the PUT.** That was the first version, and the one that was measured below. A failed local write then needs no second pack, but each retry during an outage of the archive writes garbage.
- **A condition that only the run is untrimmed,** instead of the whole trim offset. It would be as safe, and would merge a trace that is trimmed with each commit. Such a trace now uploads its records twice.
- **The owner in each payload row.** It would spare the search, but every append would pay for it.
- **Merging with earlier, warm payloads.** It leaves garbage in packs. So a trace with one append for each upload of its group, which is at most one in 45 minutes, is never merged.

## Measurements

The build has `--profile quick`. Five nodes share a machine whose other CPUs were saturated. One run, with the Python client; the medians of 9 whole reads and of 300 reads of the last 10 records:

| Trace | Whole read, fresh | Warm | Last 10, fresh | Warm |
|---|---|---|---|---|
| 100,000 single appends of 6 bytes | 117 ms | **28 ms** (27 to 32) | 0.46 ms | 0.48 ms |
| The same in batches of 1,000, which are not merged | 18 ms | 18 ms | 0.48 ms | 0.52 ms |
| 20,000 single appends of 1 KiB | 67 ms | 50 ms | 0.50 ms | 0.50 ms |

These reads are served from DRAM. A read of the tail from NVMe was not measured.

[The steady state](background-charges.md#the-steady-state) at 5,000 turns/s gains little: the charges alone had removed its limit. With a delay of 30 s, a group is uploaded every 4 s, so most runs are short.

## What it costs

- The records of a merged payload age together. A read of the tail keeps up to 64 KiB of older records warm.
- A trim inside a merged payload frees its bytes, and their quota, only at the next erasure, as a trim inside one append always did.
- An export of more than one page of records now holds its files, because it cannot follow a source to its merged payload.

## On 300 nodes

A pack with a merge is read back with one GET in place of a HEAD, and its service gets one more check of its marker. The control group and the other services get no further request.
Each MiB of merged payloads takes one write to the warm holder, which is usually the leader itself, and one hold each second until the cutover.

While the archive fails, a merge costs only its CPU time. If the holder fails or the shard refuses a merge, the attempt sends one further pack with the sources, once.

## Tests

`random_commands` compares merged traces with the model, among trims, replacements and late or repeated entries. The seeds of the simulation must cover a merge, and catch the planted bug
`reordered-merge-sources`. The chaos run prints the merged payloads of each round.

Two scenarios in `parts.rs` expected records of 500 bytes to age singly. They now use records above 16 KiB, with the same assertions, and a new one covers merged records.
