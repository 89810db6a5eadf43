# Tests of the fixes of SEARCH-29, SEARCH-33 to SEARCH-37 and ERASE-12

A model tester ran these on a release build of 32c8d912.

## SEARCH-41 | hang | A vector search of an archived group with thousands of similar embeddings and values of 30 kB takes four times as long as before, and times out

- **Promise:** S3 and S10 (exact search on any tier), and no regression from 95fe88a6. It is a regression of a5a969de (SEARCH-33). The journal names the parts of 1 MiB as a cost, but no timeout of a lone search.
- **Trigger:** Plain use, one caller, default settings. An archived group has 5,000 values of 30 kB whose embeddings are coordinates within one city. `search(vector=..., metric="l2", limit=10, touch=False)` fails with `UnavailableError` after 10 s each time. The same search with `limit=800` succeeds, because its candidates fit into their limit. With the default `touch=True`, the first search timed out too, and the second took 5.8 s.
- **Cause:** `drain_candidates` (crates/tiermem-node/src/data/read/search/second_pass.rs:60 and 64) splits the candidates into batches of `MIN_BUFFER_BYTES` (1 MiB of whole payloads), and awaits them one after another. Each costs one round trip to the archive of 100 ms or more, so the second pass reads about 10 MB/s. `rescore_candidates` takes up to 256 candidates or 16 MiB in one round trip.
- **95fe88a6:** Not affected: 4.4 s, as with the build just before the fix. With 4,000 values and a long timeout, the search takes 12 s after the fix and 3.1 s before it. With 20,000 values of 200 bytes, both builds take 11 s.
- **Fix to try:** In the second pass, reserve the window plus `BATCH_BYTES` as one buffer (or `grow_buffer` for each batch), and use batches of `BATCH_BYTES`.
- Script: search/second_pass_times_out_archived_search (deterministic)

## SEARCH-42 | promise | A streamed searchable value can exceed the object limit by 9 bytes, and its export then cannot be imported

- **Promise:** A5 (object of 1 GiB), and that an export can be imported. A regression of 59617137 (SEARCH-35). It is rare: only the 9 largest accepted sizes have it.
- **Trigger:** A searchable put of 1 GiB is refused. The client shortens it by the excess in the error, and it is accepted. `tiermem import` of the export fails: "the size of object "video" in bytes is 1073741833, which exceeds the limit of 1073741824".
- **Cause:** `add_put_data` (crates/tiermem-node/src/data/upload.rs:35) checks a size that has the fields without their write time. `queue_deferred_documents` (commit/values.rs:134) adds that time without a check. An import sends the time in the header, where it counts.
- **95fe88a6:** Not affected, nor is the build just before the fix.
- **Fix to try:** Count the write time in the size of a deferred document from the start.
- Script: search/import_refuses_largest_streamed_document (deterministic; 1 GiB of zeros, and 1 GiB in the temporary directory for the export)

## ERASE-53 | promise | In Python, only the first `erase` of a process warns of a name in a shard boundary

- **Promise:** erasure.md: "The Python call issues the same warning as a `RuntimeWarning`". It is a rest of the fix of ERASE-12, and minor.
- **Trigger:** A process with the default warning filters erases "users/bela", and later "users/belinda", with a boundary at "users/bel". The second call returns `[]` without a warning, exactly as a complete erasure does. TypeScript warns each time. By the code, the warning "cannot check ...; repeat the erasure later" is suppressed on that very repetition; this was not run.
- **Cause:** python/tiermem/_client.py:192 calls `warnings.warn(..., stacklevel=1)`. Python shows equal text from one line only once, and that line is the same for all callers. `pytest.warns` in the test resets the filters, and so hides this.
- **95fe88a6:** It never warns.
- **Fix to try:** `warnings.warn_explicit(..., registry=None)`, which still obeys the filters "ignore" and "error".
- Script: python/repeated_erase_omits_boundary_warning (deterministic)

## SEARCH-29 (known) on a release build

`search/upgrade_times_out_search_of_archived_group` **still fails**, at a load of about 30 to 50 on 32 cores. The search took 2.7 s before the upgrade, and all three attempts after `finalize` timed out. In a second run with more attempts, the fifth succeeded, about 43 s after the first began. Later ones took 6.2, 3.2 and 2.6 s, and the group stayed in the archive. So the rebuild works, but the bug stays open, and the development build was not its cause.

## Strictness of the changed tests

No commit replaces a test or weakens an assertion.

- a5a969de changes `Fixture::search` in crates/tiermem-search/src/tests.rs. It adds the second pass and a bound on the candidates, and still counts each rescored document: stricter.
- 59617137 changes that fixture's `encode_document` call, so its documents have the write time 0 in place of 1. No assertion changes.
- ebfe6481 only appends to a TypeScript test, and adds one in Python. 3c39df4a and c4d90ee9 only add tests.
- Gaps: no test runs the second pass on archived data (SEARCH-41), streams a searchable value at the size limit (SEARCH-42), or erases twice in Python (ERASE-53).

## What held

- 260 vector searches against NumPy brute force over 22,500 documents: coordinates, duplicates, zero vectors, several embeddings, names of up to 1,000 bytes, three metrics, limits up to 3,000, offsets, and `$in` filters above and below 4 KiB. They ran after deletions, range deletions and overwrites, and across three shards; only 6 ran in the archive. Approximate searches were checked for count, scores and data.
- 698 searches over overlapping bounds during 421 plain and streamed commits, node kills and moves. Each equalled the model at its group version, including the order of ties, and none was stale or failed.
- Streamed commits of 1,802 objects of 0 bytes to 2 MiB: write times, hits, byte ranges, downloads and search fields, after a restart of all nodes, in the archive, after an export and import, and after an erasure. After a rollback before `finalize`, 95fe88a6 read and searched such values correctly.
- Katakana queries of 1 to 4 letters against an own BM25 (hits and scores), on six archived groups that 95fe88a6 had indexed: before `finalize`, during the rebuild with moves and deletions, after a restart of all nodes, after an erasure, and after a restore.
- Deletions 0.2 to 2.7 s after the searches that start the rebuild of eight groups pinned to the archive, then `erase`: no file kept a deleted word.
- `erase` warns in the synchronous and asynchronous Python clients, in TypeScript and on the command line. Python does not warn while a group still has the name.

## Leads that were not tried

- The memory and fairness bounds of SEARCH-33, 36 and 37 under load; the machine was short of CPU time. Hybrid searches were not compared with brute force.
- An open stream now keeps its encoded search fields (up to 64 MiB) beside its header until its end, and `admit_stream` charges the request once.
- The second pass loads all pages again, and builds those again that are not stored, which adds to SEARCH-29 for vector searches with a filter.
- Pages of format 4 from unreleased builds before 3c39df4a keep their old katakana terms, because the format kept its number.
