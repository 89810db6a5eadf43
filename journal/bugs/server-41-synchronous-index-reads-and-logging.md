# SERVER-41: a stalled disk blocks all requests of a node through its index or its standard error

Open. Found by reading, and not reproduced: in [the measurements](../design/stalled-disks.md), the page cache had the whole index, and the log was on another device. It has no test.

**Cause.** A lookup that misses the row table, the block cache and the page cache reads its block on the thread of the requests. So does an apply. Each line of the log is written to standard error on that thread too.

**Possible fix.** Read blocks with `RWF_NOWAIT`, and repeat a declined lookup on the apply thread; lsm-tree has no such option. Write the log from its own thread, with a queue that keeps audit lines and
is drained at each exit.
