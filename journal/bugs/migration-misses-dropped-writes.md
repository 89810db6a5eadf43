# A rerun of the migration missed an accepted loss, and a restore without entries

An open lead. With simulated version steps, a rerun exited with 0 although a copy was lost, an item was reverted, or an item that the source had deleted was back.

- **Cause:** It compared only the version of an entry with the counter of the ledger's shard, and only for the step of a restore, 2^40. An accepted loss adds 2^32, and only in the affected shards.
- **Rule:** Before a rerun attributes an absent, older or additional item or an absent thread to the application, it takes a version from the shard of that group.
- **Tests:** `test_langgraph_migration_losses.py`; five cases were seen to fail without the fix. No real loss of a single shard was run.
- **Cost:** Each run lists the items of the target. Each such group costs two commits to an adjacent temporary group, since a commit that only deletes returns
  version 0 for an absent group. In a shard that has ever accepted a loss, each absent copy is a failure, also if the application deleted it later.
- **Remainder:** Over a quota, that commit is refused, and the rerun only warns of absent and older copies. A loss accepted at cluster version 4 and a lossy `shard repair` add no step.
