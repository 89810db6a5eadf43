# CLIENT-8: a retry is refused if a set iterates in another order

**Found by** a model tester. A restarted process repeated a commit with its request ID, and was told to use a new one.

**Cause.** The digest of a request covers the order of its operations, which has no meaning in Python.

**Fix.** The Python client sorts `deletes` and `delete_ranges` if they are sets. The digest is a stored format, and stays.

**Failed attempts.** Sorting all operations caused CLIENT-14, and sorting all but files CLIENT-15.
CLIENT-16 covers dicts and lists.

**Test.** `test_retry_may_iterate_over_a_set_in_another_order`.
