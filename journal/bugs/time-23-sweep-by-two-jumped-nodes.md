# TIME-23: a sweep deletes live items by the time of two jumped nodes

**Found by** a model tester. With two nodes down and two machines an hour ahead, a worker with a correct clock swept an item with a
TTL of 10 minutes.

**Cause.** Two of three samples verify a time, and a node reported no lower bound with a verified time.

**Fix.** A node always reports how far it is ahead of the earliest time in its samples, which include a correct clock. A sweep deletes
by that time. Reads do not use it: see [TIME-26](../attempts/time-26-reads-by-two-jumped-nodes.md).

**Cost.** A node whose time is behind delays sweeps until that time is corrected. The fix needs both the new client and the new node.

**Tests.** `two_jumped_machines_of_three_report_the_correct_time_as_lower_bound` checks the node, and the script the whole sweep.
Only the script was seen to fail without the fix.
