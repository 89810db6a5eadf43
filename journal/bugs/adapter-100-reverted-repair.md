# ADAPTER-100: a rollback reverted a correct repair to the class's view

**Found by** a model tester. A cancelled compaction stored truncated items if `get_items` added a character count or a system message,
returned a window that an append moved, or failed once.

**Cause.** The view after the repair was compared only with the view of the stored view, and a failed read counted as empty. A view
with more items than were deleted was never repaired.

**Fix.** The repair also stays if the class returns its view from before the clear, or a window of equal length that overlaps it. An
empty or failed read is repeated once. Items that `get_items` generates do not prevent a repair that an uncached read verifies.

**Test.** `test_rollback_restores_the_items_of_a_view_that_is_not_idempotent` and the two `test_repair_is_kept_*`, seen to fail without the fix.

**Rejected.** Never reverting after a failed read loses the history of a class that raises an error for the original items, as in
`test_repair_is_reverted_if_the_clear_invalidates_an_item`.

**Cost.** At most one more read. The view is still stored after two failed reads, if appends replace the whole window, or if a caching
class generates items (ADAPTER-103).
