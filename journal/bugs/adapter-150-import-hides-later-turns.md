# ADAPTER-150: the import of a dropped batch hid later turns

**Found by** a model tester. After `import_session_to_store` had filled a gap, `load` returned the turns 1, 3, 4, 2, and a fork lacked 3 and 4.

**Cause.** A repeated `uuid` keeps its first position, so the entries of the gap came last.

**Fix.** `load` returns each entry after its `parentUuid`, or else its `logicalParentUuid`. That repairs stored sessions too.

**Tests.** `test_import_of_a_dropped_batch_restores_the_order`.

**Cost.** Two passes over the entries in `load`.
