# Finds: the rolling upgrade from 95fe88a6

The report of a model tester. Both scripts need the program of 95fe88a6 in `TIERMEM_RELEASED_BINARY`, and so an entry under `[releases]` in `bugs.toml`.

## SEARCH-29 | hang | After the upgrade, searches of a large archived group time out, and `upgrade finalize` does not end that.

- **Promise:** U1, and step 3 of the changelog: the index is unused only until `finalize`, and only "the first search" reads all objects. search.md says that a search with `touch=False` loads the index.
- **Trigger (plain use, default configuration):** An archived group has 70,000 embeddings of 1,536 dimensions. Its text search with `touch=False` takes 2.3 s on 95fe88a6. After the upgrade and `finalize`, each one is
  `UNAVAILABLE` after 10 s. With 50,000, vector and text searches take 1.3 and 1.6 s before, all time out before `finalize`, and take 4.8 and 8.7 s once the old pages are dropped. With the default
  `touch=True`, the first search timed out, and the following ones took 1 to 7 s.
- **Cause:** Pages of format 3 are unusable, and `replace_page` drops them (`crates/tiermem-node/src/data/read/search/page_writer.rs:109`). No page is stored for a group or a document in the archive
  (`compute_delay`, line 81, and `build_page`), so the group has no index for as long as it stays there. Each search then builds all pages in sequential windows of 48 MiB, each of which waits for the archive
  (`page_scan.rs:69`), and a text search does so twice. For an old page, the estimate of 16 MiB (`crates/tiermem-search/src/layout.rs:42`) leaves two pages in a window; SEARCH-25 has fixed that only for small groups.
- **Runs:** 2 of 2; the control passes.
- **95fe88a6:** No. It is a regression of the fix of SEARCH-9.
- **Fix to try:** Only the terms differ between the formats. Keep reading format 3 for searches without text, and for texts in pages whose terms are all ASCII letters and digits that both tokenizers treat alike;
  drop a page only if its replacement can be stored. Otherwise, say in the changelog that archived groups lose their index until they are promoted, and how to rebuild it.

Script: search/upgrade_times_out_search_of_archived_group (deterministic)

## SEARCH-30 | promise | A group that was searched before `upgrade finalize` gets no index after it, however often it is searched.

- **Promise:** Step 3 of the changelog, and search.md: the stored index needs only version 7, and only the first search reads all objects.
- **Trigger (plain use):** All nodes run the new build at version 6. A group is written and searched, the operator finalizes, and the group is then only searched. It has no index after 20 s of searches.
  If its index exceeds a quarter of `dram.capacity`, each search reads all its objects: 71 ms against 14 ms for 8,000 vectors. A commit with search fields should end that (read, not run).
- **Also seen (two runs, cause not isolated):** An archived group of 50,000 vectors was promoted by searches during or after the upgrade. Its searches still took 1 to 4 s at the end of the run, 30 to 60 s later. I did not check whether it had an index by then.
- **Cause:** `write_group` does nothing at version 6 (`crates/tiermem-node/src/data/read/search/page_writer.rs:136`), and skips documents that are still in the archive. A search schedules it again only if the cached layout is
  outdated (`group.rs:147`), and continuous searches keep that layout in DRAM.
- **Runs:** 2 of 2; the control passes.
- **95fe88a6:** Not with this trigger, because it stores pages at version 6.
- **Fix to try:** Call `schedule_group` in each search whose group has unpaged documents, with a minimum interval for each group.

Script: search/finalize_leaves_searched_group_without_index (deterministic)

## What held

Six runs had four writers, each with an exact model of its namespace: values, traces, range deletions, streams, moves, retries by request ID, and the scores of vector and text searches across shards.
In five runs, two writers used the package of 95fe88a6. About 37,000 operations had no wrong answer. The only error was a `move` that timed out in a power cut.

- **Upgrade, rollback, second upgrade and `finalize`,** with `can-stop` and `node restart` of both releases: without zones, with two and three zones, with a zone that has a trailing space, and with TLS and a tenant token.
- **Faults while both releases ran:** kills, pauses, cuts, two wiped disks, a join and a drain, splits, and two nodes down while a third changed its release. Also a power cut with one or two dead nodes and `declare-lost`.
- **Backups:** 95fe88a6 restored a clone from backups that the new build had written at version 6, and refused those of version 7. The new build restored a clone from before the upgrade, and the final state of each run.
- **Exports:** Those of each command line were imported by the other. The old one is refused for search fields, as documented, and the new one resumed its directory.
- **Erasure:** After `finalize` and `erase`, no file had a name or a word of a deleted document (five runs). In the sixth, `erase` waited for a drained node that I had stopped, as documented.
- **Searches through each node** with plain gRPC, across five shards and with over 4 MiB of hits, gave the same hits after each step of the upgrade.
- **LangGraph in Python and TypeScript:** Workers of both releases took turns on the same threads, with interrupts, subgraphs, delta channels, deletions and copies. All 708 steps equaled those of the in-memory savers.
- **`check_upgrade.py` from f5579644,** from version 5 directly to 7, with faults and four restores: 29,742 calls, no violation, with `erasure.deadline = "1h"`. With its own 90 s, it ended on missed erasure deadlines (ERASE-35).
- `tiermem up` on one directory with both releases in turn; an old node that joins after `finalize` exits; a stored write time in nanoseconds is clamped, and its export is imported.

## Leads

- At version 6, each search of a group whose index exceeds a quarter of `dram.capacity` reads all its objects, and not only the first, as the changelog says. A large enough group on NVMe should then time out until `finalize`. Not run.
- A shard activates version 7 a moment after `finalize` has returned. A commit that begins in between loses its call ID (`Fences::take_from_request`), so its cancellation may have no effect. Only read.
- `supports_feature` asks one node. If that node has missed the activation, the client skips a cancellation at version 7. Only read.
- Queries in hiragana or Thai now count pairs of letters, so a long one that 95fe88a6 accepted may exceed 1,024 words. Only read.
- Not tried: MinIO and versioned buckets across the upgrade, overlapping runs of workers of both releases, the store and session adapters with such workers, HTTP in a mixed cluster, and three builds at once.
