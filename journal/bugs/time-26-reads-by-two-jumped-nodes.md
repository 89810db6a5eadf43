# TIME-26: store reads omit live items by the time of two jumped nodes

**Cause.** Two of three samples verified a time, and reads then ignored the third.

**Fix.** Reads hide an item only by the start of the [interval](../design/time-bounds.md).

**Cost.** While two nodes are down, the pause of one machine makes reads of the items that expire within that pause raise `UnavailableError`.

**Test.** `two_jumped_nodes_of_three_hide_live_items.py`.
