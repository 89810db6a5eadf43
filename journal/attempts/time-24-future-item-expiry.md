# TIME-24: a disputed time stores an expiry time in the future

**Found by** a model tester. With one node down and two machines a day ahead, an item with a TTL of 5 s outlived it, also after
the correction of the clocks and a refresh. It is a regression of the fix of TIME-18.

**Cause.** `compute_expiry_time` starts a TTL at the upper bound, and `extend_expiry` never lowers the result.

**Rejected without an implementation.** A start at the lower bound restores the loss of TIME-18. A refresh that lowers an expiry time
by a verified time risks it too, because two paused nodes of three verify a past time. Storing both bounds changes the item format.

## An expiry at the corrected write time

The rule: a provisional item ends at the write time of its search hit plus its TTL. A prototype computed that time beside the unchanged store, on five real processes of 1ef33200, once for each case.
The item had a TTL of 1 h. Nodes D and E were down, A had the correct time, and B and C had restarted with wall clocks 2 h behind.

| Case | Error of the write time | The rule | The store today |
|---|---|---|---|
| During the dispute | -2 h | Hides the live item | Keeps it |
| The clocks of B and C are set, and D and E start. | 0 | Correct | Correct |
| Both clocks of A, B and C jump by 2 h, so that only A is wrong. Another item is put into the group. D and E start, and A restarts with the correct time. | -2 h, also after the correction | Hides the live item, at an age of 47 s | Keeps it |

No more than two clocks are wrong at any time, so the last case is within the promise for TTLs.

Using only corrections that a node has confirmed does not help there, by the code. The second put finds the same differences between A, B and C, so `DisputedTime::merge_readings` extends the range of the first, and replaces its
monotonic times. B and C, which are now correct, confirm a correction of 0 for both puts. Even without that merge, a node confirms its own wrong reading if it has missed a jump of both of its clocks. A write time may be wrong in either
direction at the cost of a wrong search result, which [SEARCH-10](../bugs/search-10-wrong-clock-misdates-documents.md) admits. An expiry needs an upper bound, because a sweep deletes by it.

| Other bound, not built | Result |
|---|---|
| The greatest recorded reading that is not in the future | It hides the item only until the true time reaches the wrong reading. The item would then reappear for one TTL, and a default read would refresh it. |
| The first precise time at which a read sees the item | It is safe, but that read still returns the item, and a read without a refresh would have to write. A sweep already stores this bound. |
| Three nodes confirm the reading of each put | It is safe, because one of them is correct. It needs a record for each commit in place of a range, and decides nothing if a node of a dispute of three has restarted. The case of the tester, in which two of four restart, would stay open. |
