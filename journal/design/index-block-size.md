# The block size of the index follows the length of its keys

## Problem

With the default settings, a node passed 2 GiB at under 300,000 traces whose namespace, group and name had 1,024 bytes each ([SERVER-22](../bugs/server-22-long-names.md)). The restriction of long addresses did not prevent that,
because its limit was an eighth of the memory budget, and so grew with the machine.

A table keeps one whole key of each data block in memory. A block of 4 KiB holds two such rows, so about half of all key bytes stayed in memory. A compaction holds those of its inputs and its outputs, and the allocator keeps the peak.

## Options

| Option | Result |
|---|---|
| A fixed limit for the restriction | It bounds the memory, but refuses valid writes on a machine with room, and keeps SERVER-29. |
| Larger blocks for all tables | Every lookup of a short key would read and decompress more. Not measured. |
| A partitioned or unpinned block index | lsm-tree 3.1 pins the top level, whose partitions of 4 KiB hold two keys. |
| A block size for each compaction | Its strategy trait cannot be implemented outside lsm-tree, because two argument types are private. |
| **One block size, set before each flush and compaction** | Chosen. |

The size is such that the block index takes about 64 bytes for each row: 4 KiB up to a mean key of 512 bytes, and 128 KiB for the longest keys. The mean is that of the keys in the block indexes. The file format is unchanged, and every release reads any block size.

The configuration of a tree can change only while no clone of it is in use, so a flush beside a running compaction keeps the previous size. The next one that starts alone sets it.

## Measurement

One run each, on a loaded machine, with one shard and three running nodes. The figures are the largest resident size, in MiB.

| Traces | acfe92bb, release build | With this change, development build |
|---|---|---|
| 80,000 | 1,134 | 622 |
| 280,000 | 2,029 | 735 |
| 296,000 | 2,135 | |
| 1,200,000 | | 899, after a peak of 1,004 |

A long name now costs about as much as one of 512 bytes, which was never restricted. The restriction, its allowances and its warning are therefore deleted, which closes SERVER-29.

## Cost

Nothing for short keys, and no request to any node. While long keys fill most blocks of a node, its other tenants get the large blocks too, so their lookups that miss the row cache are slower. That was not measured.
