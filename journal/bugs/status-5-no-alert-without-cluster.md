# STATUS-5: no alert fires when all nodes are empty

**Found by** a model tester, after a restart of all nodes with empty directories.

**Cause.** Only `status` derived `no_cluster`; the metrics lacked it.

**Fix.** A node without a cluster exports it as a problem, so `TiermemProblem` fires after two minutes.

**Test.** `test_dashboard_follows_nodes_that_stop_restart_and_join`, which fails on 86a5a7f.
