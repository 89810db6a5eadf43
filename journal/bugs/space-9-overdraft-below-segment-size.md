# SPACE-9: after a large decrease of `nvme.capacity`, deletions free nothing

**Found by** a model tester, after a change from 20 GiB to 128 MiB. It is a remainder of SPACE-1.

**Cause.** Compaction could exceed the usage by a sixteenth of the new capacity, which was less than the live bytes of one old
segment.

**Fix.** The overdraft is at least 4/3 of the largest segment, while that exists.

**Test.** `overdraft_fits_a_segment_of_a_larger_capacity_while_that_exists`. Only the script was seen to fail without the fix.
