# SEARCH-32: commits with `write_time_us` used up the ranges of a dispute

- **Found by:** A model tester ([report](tester-8-search-fixes.md)). It is a regression of the fix of SEARCH-22.
- **Cause:** A correction applied to all documents of a range of versions, so each commit with the time of a client ended the range. A group has at most 256 unresolved ones.
- **Fix:** Each document records whether its time is disputed: in its row, its stored fields and its index page. A range applies only to those, so it can span other commits.
  A commit that sets `write_time_us` for only some objects is corrected as well, which was a part of SEARCH-10.
- **Test:** `disputed_times_are_corrected_between_and_beside_times_of_clients`; `consensus/dispute_refuses_commits_between_dated_ones`.
- **Cost:** 6 bytes for each such document. The limit remains for 256 changes of the reachable nodes or of their errors within one dispute.
- **Rejected:** Falling back to `require_plurality` at the limit. With two wrong clocks, that stores a wrong time for good.
