# SEARCH-43: one correction covered commits before and after a jump of all clocks

- **Found by:** A model, in an [experiment for TIME-24](../attempts/time-24-future-item-expiry.md). Two of three clocks were 2 h behind, and then all three jumped by 2 h. A document from before the jump stayed 2 h early.
- **Cause:** `DisputedTime::merge_readings` compared only the differences between the clocks. The commit after the jump therefore replaced the readings of the earlier one, and the nodes confirmed its correction for both.
- **Fix:** Readings merge only if at least one node has kept its epoch. Only entries of cluster version 7 have readings.
- **Tests:** `readings_merge_only_if_a_node_has_kept_its_epoch` and `commits_before_and_after_a_jump_of_all_clocks_get_separate_corrections`. The experiment was not repeated on real processes.
- **Cost:** One more of the 256 unresolved ranges of a group whenever all reachable nodes restart or jump between two of its commits.
- **Limits:** No node can convert the earlier readings after such a jump, so only the last agreement and the current time exclude a wrong one, as in [SEARCH-10](search-10-wrong-clock-misdates-documents.md).
  A pause or a jump of under 15 s starts no epoch, so the readings still merge if all reachable machines have the same one.
