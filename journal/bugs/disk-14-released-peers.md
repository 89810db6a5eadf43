# DISK-14: an upgraded node without its log exits among released peers

- **Found by:** A model tester, with `storage/upgraded_node_cannot_replace_missing_log.py`.
- **Symptom:** During a rolling upgrade, a node that had lost `log` exited with "too few peers", although all four ran.
- **Cause:** The fix of DISK-6 counted only peers that serve a new call.
- **Fix:** A peer of an older version counts for the shards that its map assigns to it.
- **Test:** `three_released_peers_can_replace_the_metadata`.
- **Cost:** Such a peer counts even if its replica is still empty. The files stay in the quarantine in any case.

Nodes of 86a5a7f can no longer connect, so the code for a mixed cluster and its unit test are [deleted](../design/cluster-versions.md#builds-of-version-4).
