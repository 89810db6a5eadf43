# DISK-6: an unreadable directory counts as empty

- **Found by:** A model tester, with `storage/unreadable_directory_discards_metadata.py`.
- **Symptom:** After one start with the wrong owner of `log`, the next start set the metadata aside.
- **Cause:** `has_files` took every error for an empty directory.
- **Fix:** Every error but `NotFound` ends the start; the same mistake was in the check for a missing index manifest and
  in the reading of `archive-url`. An empty `log` or `index`, as below an unmounted volume, is set aside only while
  three other replicas of each shard answer.
- **Test:** `unreadable_subdirectory_does_not_count_as_empty` and
  `index_without_a_log_is_set_aside_only_while_peers_have_the_shards`.
- **Cost:** A node with only one of the two directories exits after 10 s if its peers are down.
