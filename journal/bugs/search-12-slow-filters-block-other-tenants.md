# SEARCH-12: the slow filters of one tenant made the calls of others time out

A model tester found it in 95fe88a6. 24 searches with 490 `$contains` conditions made the reads, commits and searches of another tenant take 8 s or fail.

**Cause.** A step scanned 48 MiB of pages however long that took, and compression waited in the same pool of threads.

**Fix.** A step has a budget in which the attributes count once for each condition. The filter of a page above that budget is evaluated in advance, in several steps. No row is evaluated twice. The codec has its own threads.

**Test.** `expensive_filter_and_large_attributes_run_in_many_steps`.

**Cost.** An expensive filter is evaluated for all rows of a large page, also those that could not rank. One row is never divided, so 1 MB of attributes under 1,000 conditions is still one long step.
