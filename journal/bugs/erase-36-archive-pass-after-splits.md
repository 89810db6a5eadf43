# ERASE-36: the pass over the archive misses a short deadline after splits

**Open.** `deadline_is_met_under_writes_deletions_splits_and_restarts` passed on e74b46ac, and is now an expected failure, with the same seed, workload and limit.
It ends at 186 of its 240 seconds, while a shard waits for the deletion of four packs.

It fails at two of seven seed offsets (0 and 100 of 0 to 600). e74b46ac passes at all of them, so this is probably a regression.

**The cause is not known.** It also failed once with the staged trace records alone, and once with a reverted change of apply, so the margin may always have been small. Suspects:

- A child [began the pass of its parent again](../design/attached-payloads.md) in one run.
- A change of the map now wakes only the tasks of the shards that it concerns, so the collection of packs may wait for its timer.
