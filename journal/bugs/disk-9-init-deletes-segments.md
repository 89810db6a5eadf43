# DISK-9: `init` deletes the segments of the previous cluster

- **Found by:** A model tester, with `storage/init_deletes_segments_of_previous_cluster.py`.
- **Symptom:** After all nodes had set their metadata aside, `status` advised `init`, and the new cluster deleted all
  segments.
- **Cause:** A node without a cluster record counted as unused.
- **Fix:** A node with segments, or with the quarantine of a member, neither founds a cluster nor registers as a new
  node in one. `init` asks all founders before it changes any. `status` and the errors of that node name the quarantine.
- **Test:** `init_refuses_nodes_with_the_files_of_a_cluster`.
- **Cost:** Such a directory must be emptied before it serves another cluster.
