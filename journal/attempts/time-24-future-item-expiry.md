# TIME-24: a disputed time stores an expiry time in the future

**Found by** a model tester. With one node down and two machines a day ahead, an item with a TTL of 5 s outlived it, also after
the correction of the clocks and a refresh. It is a regression of the fix of TIME-18.

**Cause.** `compute_expiry_time` starts a TTL at the upper bound, and `extend_expiry` never lowers the result.

**Rejected without an implementation.** A start at the lower bound restores the loss of TIME-18. A refresh that lowers an expiry time
by a verified time risks it too, because two paused nodes of three verify a past time. Storing both bounds changes the item format.
