# SEARCH-1: a retry is refused if its attributes have another key order

**Found by** a model tester on f78f88b9. The retry is told to use a new request ID, which would apply the commit twice.
It is the counterpart of [CLIENT-16](client-16-retry-in-another-order.md) for search fields.

**Test.** `clients/retry_with_reordered_attributes_is_refused.py`.

**Fix.** The digest covers the parsed attributes with sorted keys. `test_retry_may_reorder_the_attributes`.
