# STATUS-24: `up` counted a lost node as healthy

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** It printed "6 nodes are healthy" and the dead URL of the first one, and `status` said "5 of 6 reachable" for good.
- **Cause:** Both used all nodes that had ever been defined.
- **Fix:** Counts, URLs and the endpoints of `cluster.json` leave lost nodes out.
- **Tests:** `test_cluster_reopens_after_a_node_was_declared_lost`; `user/up_reports_lost_node_as_healthy`.
- **Cost:** None.
