# ERASE-24: at cluster version 4, `erase` does not wait for discarded writes

**Fix (V2).** `erase` fails at version 4. A shard that goes from version 4 to 6 records dropped and foreign writes as deleted, in the entry that activates it.

That did not suffice: an `erase` directly after `finalize` ended before the shards had activated. Each poll now first asks the nodes for their versions,
and starts no pass while a shard has version 4.

**Test.** `older_copy_at_version_4_erases_the_later_writes_of_its_original_after_finalization` was an expected failure, and failed again without that wait.

**Cost.** One erasure pass in each shard after an upgrade from version 4, and one more call to each node in each poll of `erase`. A cluster that f5579644 has
finalized gets no such pass; the ordinary collection of orphans removes those packs.
