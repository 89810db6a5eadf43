# SERVER-22: with long names, the memory of all replicas grew without a bound

Found by a model tester.

## Cause

Each row key repeats the namespace, the group and the name, and the index keeps one whole key of each block of 4 KiB in memory.

## Fix

Once those blocks exceed an eighth of the memory budget, and at least 128 MiB, a leader refuses puts and appends with keys of over 512 bytes as `TierFull`
(`commit/long_names.rs`). Reads, deletions and shorter keys continue.

## Test

`test_long_names_are_refused_once_the_index_has_used_its_memory` in `python/tests/test_memory.py`.

## Cost

A node of 2 GiB holds only tens of thousands of objects with the longest names. After their deletion, the memory returns with a compaction or an erasure.

## Alternatives and limits

lsm-tree 3.1 cannot bound that memory: it pins the top level of a partitioned index, whose partitions have a fixed size of 4 KiB, and a whole index is too large for its cache.
Short IDs for groups would need a new format, and would leave the names of objects.

Those blocks were only a fifth to a third of the growth of the resident size, and the rest was not traced. The limit leaves room for it.

A leader checks only its own index. A follower with less memory, or one that gets further shards through a repair or a restore, can exceed its limit.

## Final fix

That limit grew with the machine, so a node with the default settings still passed 2 GiB. [Larger blocks for long keys](../design/index-block-size.md) remove the cause, and replace the restriction of SERVER-26 to SERVER-29.
The tests are `tables_keep_few_bytes_of_long_keys_in_memory` and `test_long_names_are_accepted_within_the_memory_limit`.
