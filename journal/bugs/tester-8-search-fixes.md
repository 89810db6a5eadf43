# Finds of a model tester in the commits 84805377..f16ed980

## SEARCH-31 | wrong answer | A node whose clock is set during a dispute confirms its earlier wrong time, so a document stays misdated although the correct node never stopped.

- **Promise:** S8; clocks.md lets a write time stay wrong only if all reachable nodes restart or pause.
- **Trigger:** Two nodes are down, and two restart with wall clocks 20 s ahead. After a commit, one clock is set, and 20 s later the other node is stopped. The first two return.
  The document keeps an error of 20 s, and a time filter misses it. By the code, any error that is smaller than the rest of the dispute plus 15 s does that.
- **Cause (read):** `crates/tiermem-member/src/cluster_time/disputes.rs:43` finds the period from the reported time alone, the newest first. The wrong time also fits the later period with the
  correct offset, so the node returns it unchanged. That ties with the vote of the correct node, and the plurality of the wrong clocks decides (`crates/tiermem-proto/src/disputed_time.rs:53`).
- **95fe88a6:** It has no correction; this is a rest of SEARCH-10.
- **Fix to try:** Return `None` if periods with different offsets fit, or record the reported offset with each reading.
- Script: consensus/corrected_clock_confirms_wrong_write_time (deterministic)

## EXPORT-24 | wrong answer | An import by 95fe88a6 accepts a new export, and silently stores the provisional write times in place of the corrected ones.

- **Promise:** X2, X6.
- **Trigger:** A document has a corrected write time. This release exports it, and the command line of 95fe88a6 imports it, with exit code 0. The copy is an hour off. An export is the way back after `upgrade finalize`.
- **Cause:** The export has the uncorrected fields, and the new `ExportEntry.write_time_correction_us` (`crates/tiermem-node/src/data/read/export.rs:331`), but `FORMAT_VERSION` is still 3
  (`crates/tiermem/src/transfer/manifest.rs:23`). An older reader drops the field. The manual does not mention it either.
- **95fe88a6:** It has no corrections.
- **Fix to try:** Apply the correction to the fields when the export is written, or raise the version of an export that has one.
- Script: consensus/old_import_drops_corrected_write_time (deterministic; `TIERMEM_RELEASED_BINARY` must be 95fe88a6)

## SEARCH-32 | hang | With one wrong clock, a group refuses searchable commits after 256 that alternate with commits which set `write_time_us`.

- **Promise:** T1; clocks.md has no such limit.
- **Trigger:** Two nodes are down, and the clocks of a third jump by 60 s. One gRPC writer sets `write_time_us`, and another does not. The 257th commit without it fails with `UNAVAILABLE`, "the group has write times of 256 disputes".
- **Cause:** `crates/tiermem-shard/src/write_times.rs:87` extends a range only if no other document lies between, so one dispute uses all 256 ranges.
- **Before these commits:** The commits succeed, by plurality. A regression.
- **Fix to try:** At the limit, fall back to `require_plurality`.
- Script: consensus/dispute_refuses_commits_between_dated_ones (deterministic)

SEARCH-31 showed in 3 of 3 runs, EXPORT-24 and SEARCH-32 in 2 of 2. Each control passes.

## What held

- **Write times:** 3,931 documents in 320 groups, most from a dispute with two wrong clocks, were right after it, with two splits during the dispute, and after an export and import by this release.
  So they were after a restore, also from a backup that was taken during the dispute, with clocks ahead.
- **Searches across shards:** 32 searches, with folded words and with up to 22 MB of hits, had the same results at each step of an upgrade from 95fe88a6 and of the rollback.
  48 callers with 32 MB of hits each caused no error for another tenant, also with a paused archive. The largest node took 721 MiB.
- **Bad sectors:** With two nodes down, the other three restarted twice each with read errors under load, and lost none of 2,314 values. With errors on all three, most starts were refused, and none of 3,859 was lost.
- **Unreadable copies:** The last copy outlived a backup, an erasure, a split, a restart and a drain, and was repaired after the errors.
- **Frozen file systems:** With one and two frozen for 16 s under load, no call failed or took over 2.1 s, and no value was lost.
- **Changed scripts:** Those of DISK-15, DISK-21, DISK-22 and SEARCH-24 still fail on the build before these commits. The changed tests, which were only read, are no weaker.
- **History check:** One run with wrong clocks and kills had no violation but 34 wrong write times of hits. The 8 that it printed were read before the faults ended, so they are probably the documented provisional times.
  The other 26 were not examined. The checker needs a rule for provisional times.

## Leads

- `erase` does not complete while erased values share a segment with an unreadable last copy. That is so for located payloads before these commits too, but the note on DISK-20 says that erasures proceed.
- A search that waited for disputed write times ended once with "the node is overloaded", not with the message about clocks.
- A correct node that sees no dispute, as in a partial partition, records no history, and so cannot vote (read only).
- A restore from a backup of a dispute with two clocks behind probably keeps the wrong time, because no node has a history (read only).
- Not tried: `search_merge_memory` on small nodes, the stored scrub deadlines under a wrong clock, and the latency of commits without AIO.
