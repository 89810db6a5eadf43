# ADAPTER-104: a cache hides that the class cannot decode the repaired items

**Found by** a model, in a matrix of session classes. After a rollback, the history was unreadable. 86a5a7f keeps it.

**Cause.** A class whose clear changes its encoding, and whose append invalidates its cache, answers the read after the repair
from that cache.

**Fix.** An encoded append of as many items as were deleted is repaired only if an uncached read can verify that. This fixes all
108 such cases of a matrix of 3,564, and makes none worse in four matrices. As a cost, from the code, such a class that also
truncates items in `get_items` stores its view, as in 86a5a7f (ADAPTER-103).

**Test.** `test_repair_is_reverted_if_a_cache_hides_a_new_encoding`, which was a strict expected failure.
