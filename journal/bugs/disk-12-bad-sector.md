# DISK-12: a bad sector prevents every start

- **Found by:** A model tester, with `consensus/unreadable_index_block_prevents_start.py`.
- **Symptom:** With EIO on one index table, the node exited at each start.
- **Cause:** EIO was fatal, for reads too.
- **Fix:** After such an error, the node reads its closed index and log past the page cache. It sets them aside only if
  one block fails five times in 2 s, and three other replicas of each of its shards answer. Otherwise it exits and
  changes nothing. The scrub repeats a failed read in the same way, and a segment read that fails with ENOMEM no longer
  counts as damage.
- **Test:** `only_a_persistent_read_error_is_a_bad_sector`, and the test of the peers of DISK-6.
- **Cost:** A node whose device fails reads its metadata once before it exits.
