# ARCHIVE-21: a copy of the archive was accepted after another owner had run on it

- **Found by:** The model that fixed ARCHIVE-18, as its remainder.
- **Symptom:** A restored cluster changed a copy of the archive more often than the source changed the real one. The source then moved a
  group to that copy.
- **Cause:** All clusters advanced one counter, and a counter reveals no fork.
- **Fix:** Each boot of a control leader draws a random writer ID, and numbers its markers below it. The map records the ID and the
  numbers. No other process can write those markers, so the step sizes for owners, copies and adoptions are gone. The last two markers of a
  writer are never deleted, so a lagging node or a stopped copy of the cluster still accepts the real archive.
- **Test:** `copy_of_the_archive_on_which_another_owner_has_run_takes_no_pack` failed without the fix.
  `two_clusters_accept_a_shared_archive_and_refuse_the_fork_of_the_other` tries every order of six advances by two clusters.
- **Changed tests:** The unit tests of `pack/sequence.rs` use the new interface. `sequence_markers_block_moved_cluster.py` writes its markers
  under the new names.
- **Cost:** At least two empty objects stay on each service for each boot of a control leader, and for each outage that fails an advance. An advance
  needs no listing any more. Markers of the earlier layout are ignored, so such a cluster has only its claim until its first advance.

The markers are now empty, so the users' case on versioned buckets passes unchanged.
