# SEARCH-22, and the rest of SEARCH-10: write times during a dispute of clocks

- **Found by:** A model tester. SEARCH-22 is a regression of the first fix of SEARCH-10.
- **Symptom:** In a tie of clocks, commits with search fields failed. If two of three reachable machines had the same wrong time, documents kept that time.
- **Cause:** The time is in the immutable payload, and no node can know the correct one during the dispute.
- **Fix:** The commit stores a provisional time, and the group row records the times of all reachable nodes for that range of versions. Each node remembers
  what it reported. After the dispute, the leader asks them for the age of those readings on their monotonic clocks, and commits the correction
  (`CorrectWriteTimes`). Searches, reads of search fields and exports apply it. It needs cluster version 7.
- **Tests:** `two_wrong_clocks_fail_no_commit_and_leave_no_wrong_write_time`; `consensus/tie_refuses_searchable_commit`.
- **Cost:** Until the correction, a search is `UNAVAILABLE` if its time bounds separate the recorded times of a document that it would otherwise select. That
  includes disputes with one wrong clock. Hits show the provisional time meanwhile. The leader scans the group rows of its shard once after a dispute.
  A non-zero correction stays in the group row. Clients of 95fe88a6 see the provisional time in `get_search_fields`, but not in hits.
- **Later changes:** [SEARCH-31](search-31-reading-without-identity.md) has replaced the memory of the nodes. [SEARCH-10](search-10-wrong-clock-misdates-documents.md) says what is open.
- **Rejected:** The clock of the client as a further vote. A client on a machine with a wrong clock would turn a refusal into a wrong time, and HTTP sends none.
