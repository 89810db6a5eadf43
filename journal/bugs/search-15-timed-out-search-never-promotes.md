# SEARCH-15: a search that timed out never promoted its group

A model tester found it in 95fe88a6. With a timeout below the latency of the archive, all 30 searches failed.

**Cause.** Only a complete search recorded its touch.

**Fix.** A search that has been admitted to wait for the archive touches its groups when it ends, however it ends. An earlier touch would make the promotion repeat the GETs of the search.

**Test.** `search_that_times_out_promotes_its_group`.

**Cost.** None.
