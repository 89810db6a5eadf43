# The last changes to the server (ac203d84..77bfcafb)

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested on 77bfcafb. Run a script as `TMPDIR=/dev/shm run_isolated python SCRIPT.py`. Both import only `harness`, and belong in
I saw no lost data and no wrong answer. Finds 1 and 2 are regressions with one cause, and need no fault.

## 1. A search across shards with over 4 MiB of archived hits always times out

- **Script:** `large_split_search_reads_cold_hits_serially.py`, 25 s. **Class:** hang, in plain use. **Promises:** S1, S9 (hits of 64 MiB).
- **Trigger:** a namespace spans two shards, and has 100 archived groups with one document of 60 kB. A client searches with `limit=100, touch=False`.
- **Result:** `UNAVAILABLE` after 10 s, also when repeated. In one shard, the search takes 1.4 s.
- **Runs:** 2 of 2 (4 of 4 searches); the control passes. **95fe88a6 passes** in 1.8 s (1 of 1).
- **Cause:** c6bb3d10 lowers the threshold of the fallback from 64 MiB to 4 MiB (tiermem-search/src/shards.rs:14 and :37). That fallback, `read_hits`
  (tiermem-server/src/data_service/search.rs:50), makes two reads for each group, all in sequence, so each cold group costs at least one archive latency.
- **Fix:** read the groups concurrently, or fetch the final hits with one call for each shard.

## 2. Such a search of local data fails while its hits are overwritten

- **Script:** `large_split_search_fails_beside_writers.py`, 20 s. **Class:** hang, in plain use; SEARCH-16 again. **Promises:** S1, S9.
- **Trigger:** two shards have 400 groups with one document of 15 kB. Eight writers overwrite up to 80 documents a second. One client searches with `limit=400`.
- **Result:** no search succeeds. Each ends after 9 s with `UNAVAILABLE`, and a misleading "the node is overloaded ... search_steps".
  In one shard, 220 of 220 succeed within 0.21 s.
- **Runs:** 2 of 2; the control passes. **95fe88a6 passes** with 155 of 155 searches. With 100 documents of 60 kB, 2 of 3 runs had failures,
  and 3 to 16 searches succeeded in 15 s, against 252 and 637 on 95fe88a6.
- **Cause:** the same fallback. Any hit that changes between the ranking and its serial read fails the whole attempt
  (`read_hit_objects` in search.rs, "a hit has changed"), and the retry is as slow.
- **Fix:** keep the single pass up to 64 MiB as in 95fe88a6, and charge the kept hits to a resource that only these searches use; that fixes both finds.
  Concurrent reads alone only shorten the race.

## The edited tests (read, not run)

- **`paused_nodes_cause_no_stale_read`: weaker for availability, as strict for stale reads.** After *any* stall of 30 s it resumes the pair, waits for health and
  tries again, also for the first pair, which no core can precede. It does not check that a core exists, so an intermittent failover hang now passes.
  guarantees.md does permit the wait after a previous pair. Allow the retry only for pairs 2 and 3, and only if a shard has a core.
- **`test_dashboard_follows_nodes_that_stop_restart_and_join`: as strict.** It checks the escape with U+202E, and now expects a space for the newline.
  So no label with a newline reaches the page or the metrics in this test any more.
- **`commit_of_a_crashed_leader_after_an_unapplied_ttl_does_not_expire_early`: as strict.** The version 5 half is a separate `should_panic` test, whose message only `EarlyExpiry` gives.
- **`tokens_ignore_case_accents_and_punctuation`: stricter.** It keeps the five cases and their order, and adds cases, frequencies and query terms.
- **`runbook_for_lost_shard_rolls_back_other_shards.py`: stricter than its previous edit, but not as strict as the original.** It compares sets, which it computes before the fault.
  But the original permitted only the groups of shards without a survivor. Now any group with three copies on the lost nodes may be stale *or unreadable*,
  even if a survivor has a surplus copy. It also adds `--accept-data-loss` when asked, and does not check that the permitted groups have their old value.
  Under the original, every group had to be readable.

## What held

One run each.

- Read errors on all five nodes: `backup` fails after 11 s and names the omission. After the errors end, the next `backup` succeeds, and a plain restore has 80 of 80 values.
- With `erase` during those errors (no result in 20 s) and the loss of all nodes, plain `restore` refuses. With `--accept-data-loss`, all 40 values of the
  earlier backup are intact; the 40 that no backup could read are unavailable.
- Load with my own checker, under five crashes of all nodes with bad sectors in recent values, two periods of read errors on all nodes, and repeated backups:
  4,254 commits and 1,576 reads, without a stale, mixed or lost value or a gap, also after a restore. Each node took the new `Defer` path four times.
  The random schedule drew no pause and no wipe, and had no cuts.
- Two crashes of all nodes with bad sectors in all copies of three older values: all nodes started, and 1,100 of 1,100 values were readable after the errors ended.
- A crash of all nodes with bad sectors in all copies of the three latest values: their holders exited. After the errors ended, 389 of 389 values were readable.
- Three restores in a row, two of them from a service that ignores `If-None-Match`: all values, the warning, and versions that rise by 2^40 each time.
- Local calls continued beside 64 searches across shards with one hit pinned to a paused archive (two runs). I did not verify that those searches waited.

## Leads

- The script of DISK-21 still fails with values of 200 bytes instead of 20,000 (one run; on 95fe88a6 its set-up failed), because their block also has the batch header. README.md lists DISK-21,
  but "if they have only values of older commits" in guarantees.md holds only for blocks without a header.
- By the code, `read_hits` keeps its `CallMemory` while a later hit waits for the archive.
- By the code, the message index does not reveal missing *last* messages of a stream, because the trailers have no count.
- Only read, and not run: the checksums, the resolver, `get --output`, and the early `MarkDamaged` of the segment check.
