# DISK-13: `restore` deletes the segments of the previous cluster

- **Found by:** A model tester, with `storage/restore_deletes_segments_of_previous_cluster.py`.
- **Symptom:** All nodes had their metadata in `quarantine`. After `restore`, the values that were newer than the backup
  were gone for good.
- **Cause:** The fix of DISK-9 covered only `init` and `--join`.
- **Fix:** `restore` makes the same check of all nodes before it changes any, and each node repeats it before it accepts
  a plan.
- **Test:** `init_refuses_nodes_with_the_files_of_a_cluster` also tries a restore.
- **Cost:** A restore needs empty directories, as the manual says.
