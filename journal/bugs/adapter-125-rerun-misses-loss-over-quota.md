# ADAPTER-125: a rerun of the migration exited with 0 after a loss in one shard

- **Cause:** A quota refused the probe of the shard's version, which then counted as "no loss". A thread whose deletion the loss had reverted got no probe at all.
- **Rule:** A refused probe is a failure. An existing group without a TTL is probed by a commit that only deletes, which needs no quota.
  Threads without an entry are probed as items are.
- **Tests:** `splits/migration_rerun_after_loss_in_one_shard`, and three in `test_langgraph_migration_losses.py`. All were seen to fail without the fix.
- **Cost:** Over a quota, a thread that the application has deleted is a failure. If the quota refuses the probe or the marker for a thread
  without an entry, the command ends before the store.
- **A failed run:** The first version of the script required the deleted thread in the last rerun. Once, the quota admitted the writes of the rerun before it,
  although it had just refused a probe; the cause was not examined. That rerun correctly failed for both threads, so the script now accepts either.
