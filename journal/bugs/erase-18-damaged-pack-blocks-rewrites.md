# ERASE-18: a damaged pack stops the erasure of trimmed records of other groups

**Found by** a model tester, with 100 trimmed traces in a corrupt pack.

**Cause.** An attempt ends after three failing batches, and each one started with the same batch.

**Fix.** Each attempt starts at a random shard and batch. With a deadline of 30 s, the script then erased the record after 65 s,
as late as with one damaged trace.

**Test.** `damaged_pack_is_named_and_blocks_no_other_rewrite`. Only the script was seen to fail without the fix.
