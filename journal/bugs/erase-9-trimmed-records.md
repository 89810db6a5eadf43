# ERASE-9: trimmed records stayed beside a remaining one

The manual had this as an exception, and a model tester listed it as a bug. Its second part, the text in shard boundaries, is
[ERASE-12](../attempts/erase-12-boundaries.md).

## Symptom

Two records were appended together, and the first was trimmed. After `erased`, segments and packs had it (`tiers/erase_keeps_trimmed_record`).

## Cause

The records of one append share payloads, and erasure removed only dead payloads.

## Fix

Each pass first has the shard leaders write the remaining bytes as a new payload. `ReplaceTrimmedPayloads` swaps it in and records a
deletion, so the existing steps erase the old one.

| Question | Answer |
|---|---|
| Which traces? | Those in groups with more payload bytes than logical bytes. That needs no new table, and finds the trims of format 4 too. |
| Can it lose a record? | Apply requires the old ID, three usable segments, and a suffix with all remaining records. |
| Backups and migrations identify a payload by its slot. | The new payload gets an ordinal that was never used, and the entry fences running migrations. |
| The group is deleted meanwhile. | The rewrite is an open attempt, for which erasure already waits. |
| The trace is trimmed again meanwhile. | The entry still applies, so that steady trims cannot starve it. The next pass cuts the rest. |
| The payload is unreadable, or NVMe is full. | The pass erases everything else, and then reports and retries the rewrite. |
| The new payload is fresh, but has an old version. | The placement loop scans the whole group if it finds fewer fresh bytes than the group counts. |

One payload for each record was rejected: it multiplies the index rows, and leaves existing traces as they are.

## Tests

The four scenarios in `erasure::trims` failed without the fix. The first also failed without the change of the placement loop. The
random commands of `tiermem-shard` include late and repeated replacements.

## Cost

- Each pass reads all group rows, and rewrites up to one payload for each trimmed trace, with the files that had it.
- A cold payload takes a GET, and three copies on NVMe until its next upload.
- An unreadable trimmed payload keeps `erase` from completing until its group is deleted, unless its pack is absent.
- It needs cluster version 5.
