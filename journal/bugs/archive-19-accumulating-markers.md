# ARCHIVE-19: the sequence markers of a moved cluster accumulated

- **Found by:** A model tester, with `operations/sequence_markers_block_moved_cluster.py`. The fix of ARCHIVE-9 caused it.
- **Symptom:** With the markers of 2.6 days of load, an intact archive counted as unavailable, and `take-ownership` failed.
- **Cause:** A cluster that counted as a copy deleted no markers, and all pages of their listing shared one timeout of 5 s.
- **Fix:** A copy deletes the obsolete markers of copies. Each page counts as progress. A listing starts at the predecessors of the known
  number, and that of a check ends once it has proved the number, so a bucket that refuses deletions does not slow the checks either.
- **Test:** `moved_cluster_deletes_only_its_own_sequence_markers` failed without the fix. Only the script covers long listings.
- **Cost:** A copy sends the same listings and deletions as an owner.
