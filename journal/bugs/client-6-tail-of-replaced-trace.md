# CLIENT-6: `tail --follow` skips records of a replaced trace

**Found by** a model tester. After a trace of 3 records was replaced by one of 5, it printed only the last two.

**Cause.** Only a lower length showed a replacement.

**Fix.** `Trace.created_version` identifies a trace, and `tail` fails with "was replaced" when it changes.

**Test.** `test_tail_reports_a_trace_that_a_longer_one_has_replaced`; the shard model checks the field.
