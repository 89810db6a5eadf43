# TIME-27: a migration rerun deletes a live item by the time of two jumped nodes

**Cause.** That of [TIME-26](time-26-reads-by-two-jumped-nodes.md).

**Fix.** The migration samples the [interval](../design/time-bounds.md) for each page. It omits or deletes an item only by its start, and fails for one that expires
within a wide interval. Whether a sweep may have deleted a copy is decided by the end.

**Test.** `migration_by_two_jumped_nodes_deletes_live_items.py`.
