# STATUS-7: one stall evicts a node

**Found by** a model tester. After one fsync of 2.5 s, a node led no shard for 13 s.

**Cause.** A running fsync added a sample to each window that it spanned, so one stall looked like five.

**Fix.** Those samples count only while an fsync still hangs, or if the history has several stalls. An fsync that runs for over 3
s still evicts its node, because nothing distinguishes it from a hung disk.

**Test.** `fsync_that_spans_windows_makes_a_node_slow_only_if_it_hangs_or_recurs`. It needs the new method, so only the script
was seen to fail without the fix.

**Regression.** The script failed again in 2 of 2 runs on ec69b736, and passed on f5579644. Writes of the log and of attachments
now run concurrently, so several ended after one stall, and each counted as a stall. A sample now counts as a further stall only if
none has ended in the windows that it spans. The test is `concurrent_fsyncs_that_end_together_are_one_stall`.
