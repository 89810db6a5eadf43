# A power loss during a purge could make the Raft log unreadable

## How it was found

Random writes and torn files on `SimulatedEngine` made `load` fail with a checksum error in 29 of about 640 seeds. The 8 seeds
with which that test was first written had all passed.

## Cause

The recovery of raft-engine verifies the footer of every batch, but the entries of only the last one. If several batches with
entries are unsynced, a power loss can keep their footers and tear the entries of an earlier one. The recovery accepts that batch,
and the read of its entries fails. The node then treats its log as corrupt, and discards its metadata.

Those seeds appended entries without a sync, which a node never does. But the engine does it itself: a purge copies more than
128 KiB of live entries in several unsynced batches. If an earlier purge has already copied those entries, the torn copy replaces
the only other one. So a plain power loss could cost a node its synced entries.

The first test of that case passed without the fix, for over 2,000 seeds. It purged only once, and the file of the append queue,
which takes precedence, was still there. With two purges it fails at seed 22.

## Rule

No batch is written behind unsynced entries. Each write to a rewrite file is synced, and so is each batch with entries.
A purge makes one more sync for each batch of 128 KiB; that cost was not measured. Commits make no more than before.

Truncating at the first invalid batch during the recovery was rejected: the rewrite queue has no sync marker, so that would also
drop synced entries after real damage. `Engine::sync` does nothing in version 0.4.2.

## Tests

`engine_recovers_from_a_power_loss_during_a_large_purge` and `engine_recovers_from_a_power_loss_after_unsynced_appends` both failed without
the rule. They are in commit 363c8d7d, and were deleted with `SimulatedEngine`.
