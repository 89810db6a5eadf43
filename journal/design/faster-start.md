# A shorter outage after a start of all nodes

**Problem.** On 30 processes at 500 turns/s, the control group had a leader 0.3 s after the start. The data shards then waited for about 0.9 s, because the start is recorded, flushed,
confirmed, fetched and flushed again by loops with a period of 250 ms. The heartbeat among them has a period of 1.5 s at 300 nodes.

| Change | Reason |
|---|---|
| Those loops run five times as often during the start hold, for up to 10 s. | See the table below. |
| After a failed term, recovering voters take distinct timeouts, by their rank. | Their election needs all five votes, so any second candidate makes it fail, and each failure doubles the timeout. Four scenarios failed without this. |
| A restarted replica probes its peers in its first tick. | Its group may be [idle](sentinel-groups.md). |
| A node proposes up to 64 segment checks together. | In sequence, 166 replicas took 166 round trips, and each of the five entries of a shard woke it separately. |

Only the first change was measured alone, in one run each:

| Build | Longest gap of a client | Healthy after |
|---|---|---|
| f5579644 | 4.46 s | 5.7 s |
| 363c8d7d | 3.11 s | 4.2 s |
| A later one with the first change, in the test profile | 1.27 s | 2.1 s |
