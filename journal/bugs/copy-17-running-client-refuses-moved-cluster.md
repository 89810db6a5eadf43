# COPY-17: a running client refused its cluster after all nodes had moved

- **Found by:** CI, after the fix of COPY-15.
- **Symptom:** `cluster_resumes_after_all_addresses_have_changed` and `cluster_that_counts_as_a_copy_refuses_the_nodes_of_its_own_copy`
  timed out in `get_status`. In both, the client had selected the original before the move.
- **Cause:** A moved cluster counts as a copy until `take-ownership`, and a running client entered a copy only through a node with an
  unchanged address and directory. The first test changes all addresses, and the second one copies all directories.
- **Fix:** A node on its original files reports the identity with which it stopped, as `resumed_id`. A client follows it if its cluster
  answers nowhere and most nodes of its routing report the new identity.
  Copied files at the same addresses cannot be distinguished from a drill, so reads and writes stay refused there. Only `get_status`
  answers, through a temporary router with the rules of a new client; the selected identity does not change.
- **Rejected:** To refuse only clones. A drill on copied files would again take acknowledged writes of the original's clients.
- **Test:** The two tests are unchanged, and failed in CI without the fix. Two new tests check the limits of the rule, and were not run
  without the fix: `running_client_gets_only_the_status_of_a_drill_at_all_its_endpoints` and
  `running_client_follows_original_files_only_at_most_nodes_of_its_routing`.
- **Cost:** A running client can get a healthy status from a copy whose data it refuses. A block-level snapshot without a device
  identifier looks like the original disk, so a client follows a drill on such snapshots at most addresses of its stopped original in
  any order, and not only in the same order. After a move to mostly new addresses, or on copied files, data calls still need
  `take-ownership` or a new client.
