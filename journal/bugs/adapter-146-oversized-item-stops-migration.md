# ADAPTER-146: one oversized item stopped the migration of its namespace

**Found by** a model tester.

**Cause.** A page was read and committed as a whole.

**Fix.** Each item is validated first, and one beyond a limit is reported with its key. A page is divided by size too.

**Test.** `test_oversized_item_stops_no_other_item`.

**Cost.** One local validation for each item.
