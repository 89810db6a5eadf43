# CLIENT-16: a retry is refused if it lists its operations in another order

**Found by** a model tester, as the remainder of CLIENT-8.

**Cause.** The digest of a commit covered the order of its operations.

**Fix.** From cluster version 5, the leader sorts the operations by name after it has received their data, and converts the
result back to the order of the request. If that result depends on the order, or is a recorded refusal, the leader also looks for
a result under the digest of the unsorted request, which an attempt before the upgrade has stored. That costs a second hash of
each header, and in those cases one read of a cached row. Sorting in the client was rejected: a retry through plain gRPC or
another release would have been refused.

**Test.** `test_retry_may_list_its_operations_in_another_order`, which was an expected failure.
