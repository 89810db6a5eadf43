# The scrub test damaged padding

`damaged_index_and_log_are_replaced` failed once in CI, because no scrub reported the damaged log. It inverted byte 100 of each log file.

The first frame of a new log has 72 bytes, and the second may start at the next block. In 53 of 400 logs, two seconds after a start, byte 100 of the first
file was such padding, and the second file had no frame yet. No scrub can or should report that. The files of the failed run were not kept, so
this cause is inferred. The unchanged test passed 24 of 24 further runs.

The test now inverts byte 20, which is in the header of the first frame. Its assertions are unchanged.

A model reviewer found it as strict, and no bug in the product. It notes that a log which ends in its first block rewrites that block from memory, which would
repair byte 20 too. None of the 400 first files was that short.
