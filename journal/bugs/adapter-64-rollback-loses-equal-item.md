# ADAPTER-64: a rollback lost an item that equalled a concurrent one

**Found by** a model tester. Another writer repeated a message of the history or the output. 86a5a7f lost it too.

**Cause.** The rollback identified the surviving history and the output by equality.

**Fix.** If the replacement has cleared all inputs and added nothing, the rollback restores the whole history. If a clear was in the
context, an append outside it is matched by object identity.

**Test.** `test_rollback_keeps_an_equal_concurrent_item`, seen to fail without the fix.

**Cost.** If a class clears in the context and appends copies outside it, its rollback keeps the output (ADAPTER-50). From the code:
the SDK still skips its rollback if the concurrent items equal the entire history.
