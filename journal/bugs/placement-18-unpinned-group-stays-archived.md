# PLACEMENT-18: a large group stayed in the archive after its pin was removed

- **Found by:** A model tester of 95fe88a6.
- **Cause:** A commit or a read under the pin counted as the touch that causes the return, so only the working set returned.
- **Fix:** Each cutover under an archive pin leaves a request for a restoration, so the group returns by the idle times of its payloads.
- **Rejected:** A return by idle time after every explicit demotion. One read would then download all recent data of a group that a user has moved.
- **Tests:** `large_group_returns_with_the_commits_under_its_archive_pin`; `history/unpinned_large_group_stays_in_archive`.
- **Cost:** None. A group that 95fe88a6 has pinned gets the request only with its next commit.
