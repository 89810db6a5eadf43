# SERVER-41: a stalled disk blocks all requests of a node through its index or its standard error

Open. Found by reading: in [the measurements](../design/stalled-disks.md), the page cache had the whole index, and the log was on another device.

**Test.** `history/uncached_index_block_on_stalled_disk_blocks_node` evicts the index of a leader from the page cache, and stalls its disk for 1.8 s. The slowest read of a group in DRAM took 0.44, 0.48 and 1.68 s
in three runs, against 0.03 to 0.10 s with a cached index. An election probably ended the two shorter waits. The case of standard error was not reproduced.

**Cause.** A lookup that misses the row table, the block cache and the page cache reads its block on the thread of the requests. So does an apply. Each line of the log is written to standard error on that thread too.

**Possible fix.** Read blocks with `RWF_NOWAIT`, and repeat a declined lookup on the apply thread; lsm-tree has no such option. Write the log from its own thread, with a queue that keeps audit lines and
is drained at each exit.
