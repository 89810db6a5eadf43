# CLIENT-8: a retry is refused if a set iterates in another order

**Found by** a model tester. A restarted process repeated a commit with its request ID, and was told to use a new one.

**Cause.** The digest of a request covers the order of its operations, which has no meaning in Python.

**Fix.** The Python client sorts all operations and conditions by name, except puts of files (CLIENT-14). The digest is a stored format, and stays.

**Cost.** `CommitResult.skipped` is in name order, with files last. A retry must list its files in the same order. A retry across the upgrade of
the package is refused if its operations were not in name order.

**Test.** `test_retry_may_list_its_operations_in_another_order`.
