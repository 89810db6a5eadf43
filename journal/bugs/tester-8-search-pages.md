# Index pages with removed rows, and searches of many groups

A model tester checked 396c9cb3, ada26bde, 51ced90a and 771935df with five node processes on a heavily loaded machine. It found no wrong result and no data that outlived its erasure.

## SEARCH-51 | hang | A text search of an archived namespace in several shards times out beside overwrites

- **Trigger:** 800 groups, each in its own pack, are in five shards. A client rewrites up to 20 of them a second. A search by text with `limit=200` and `touch=False` takes 7 s without that client, and exceeds 30 s with it.
  In a similar workload, searches by vector took at most 5.3 s.
- **Cause (read, not traced):** A shard calls the later shards before it fetches its hits. If a document has been collected meanwhile, it restarts, and calls them again. Each has up to 8 attempts, so the work multiplies along the chain.
- **acfe92bb:** It times out too.
- **Fix to try:** Have the chain return only keys, and let the coordinator read the final hits, as it does for large responses.
- Script: search/overwrites_time_out_split_text_search

## What held

| Check | Result |
|---|---|
| Random puts, overwrites, deletions, range and group deletions and expiries in groups of 1 to 6,000 documents. Two nodes were killed or paused beside splits, moves, backups and erasures; other runs had restores, or an upgrade from acfe92bb with a rollback. | 15,827 searches by vector, text and name equaled brute force, in six runs. Two runs had a release build of 6b3d134c, and four a development build before ada26bde. |
| In those runs, a scan of all files of the nodes and the archive, with decompression, for the names, texts and attributes of deleted documents and their earlier values | None in 14 scans: 13 after `erase`, and one after a deadline of 90 s |
| A deletion right after a pass, with archived pages and a backup every 7 s | The last marker left the archive after 49 s of a deadline of 90 s. |
| 800 archived groups, rewritten and moved during splits, crashes and an upgrade | 91 searches of the namespace equaled brute force. Four further attempts timed out, presumably by SEARCH-51. |
| `NamespaceListing` on a mock, with 20,000 random sets of names and page lengths | Each listing equaled the sorted labels. |
| The search scenarios with ada26bde | All 54 pass. |
| The scripts in `python/regressions/search` | 33 pass, and that of SEARCH-18 fails as expected. The two that need 95fe88a6 were not run. |

The scans did not look for vectors, which a page quantizes. Each is in the same payload as the name of its document. The memory of the processes was not scanned.

## The changed test

`page_of_an_object_that_is_deleted_during_its_write_is_refused_and_erased` could no longer require zero pages after the erasure, because the writer now builds the page again after 2 s.
It showed the refusal only through the absent bytes. It now also requires zero pages 1 s after the write.

## Unconfirmed leads

- The removal of a page with deleted rows counts as a new deletion, up to a third of the deadline after the real one. Its wait for the archive starts then, so `status` could report a missed deadline that much later.
- A search in name order omits the groups after its limit from `partial_groups`. The comment in `memory.proto` does not say so. The Python store does not need those groups.
