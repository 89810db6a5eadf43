# SPACE-15: a backfill sometimes still evicts month-old files

**Found** in the simulation, with other seeds of the tests of SPACE-6. With 3 of 32 seeds, one or two files were evicted.

**Cause.** In each failure, a node was 97% full, estimated 75% live data, and had detected no backfill, which had probably passed between two of its samples.
From 95%, relief skipped its delay of 8 s, although the excess was only garbage.

**Fix.** Relief skips that delay only if live data takes 80%.

**Tests.** Both backfill scenarios now pass with seeds 0 to 39. `garbage_of_an_undetected_backfill_evicts_regular_data_only_if_it_lasts` has the measured
utilizations; only the scenarios were seen to fail without the fix.

**Cost.** With 75 to 80% of live data on a full tier, an eviction starts 8 s later.
