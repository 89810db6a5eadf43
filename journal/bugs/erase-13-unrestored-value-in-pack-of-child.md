# ERASE-13: after a restore, `erase` left an unrestored value in a pack of a child shard

- **Found by:** A model tester, with `backup/erase_after_restore_misses_pack_of_child.py`.
- **Symptom:** Two groups shared a pack, the shard split between them, and only the child had a later backup. After a restore, `erase` of
  the parent's group printed `erased`, and the pack kept its value.
- **Cause:** A shard that was restored from its own backup selected only packs without live bytes, and the child kept this one alive.
- **Fix:** A shard whose backup precedes a split also searches the live packs, including its own packs to which it does not refer.
- **Test:** `restored_parent_erases_its_unrestored_writes_in_a_pack_of_its_child`, which failed without the fix.
- **Cost:** The first erasure pass of such a shard reads more pack directories.
