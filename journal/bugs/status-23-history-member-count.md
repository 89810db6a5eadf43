# STATUS-23: the history of the dashboard misjudged a shrink and a growth

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** After a join, all earlier intervals were red. After a removal, they were too low and not red.
- **Cause:** Each point was compared with the present member count.
- **Fix:** From cluster version 7, a point stores the member count of its interval. The share of a removed node is gone with its disk, so those intervals are red.
- **Tests:** `test_history_keeps_the_member_count_of_each_interval`; `user/dashboard_shows_growth_as_outage`, `user/dashboard_drops_history_of_removed_node`.
- **Cost:** Earlier points are still compared with the present count.
