# ARCHIVE-65: a queue of over 1 s at a service duplicated up to every read

The limiter sends a duplicate of a stalled request as a test of the service, at intervals that double up to 10 s. When the reads of clients saturated a service, each duplicate took a position in its queue and cost a connection.

**Cause.** Every answer reset that interval, also one that had waited in the same queue. Each answer also earns the token for one retry, so the budget did not bind.

**Fix.** Only an answer within 1 s of the start of its attempt resets the interval. A request that a later one has overtaken is still repeated at once.

**Test.** `reads_in_a_standing_queue_get_one_duplicate_in_10_s`: 1,000 reads of 2.5 s each got 984 duplicates, and now get 17.

**Measured.** Five nodes, 80 readers of cold groups in a closed loop for 30 s, and one service that serves 40 requests a second in arrival order. A new connection costs one request. Development builds, two runs each.

| | Before | After |
|---|---|---|
| Completed reads | 897; 832 | 1,081; 1,080 |
| Cancelled requests | 300; 386 | 73; 66 |
| New connections | 397; 489 | 182; 176 |

**Cost.** No further request. While all answers of a service are late, a dead connection that no later request overtakes may wait up to 10 s for its duplicate. Its read then fails after 5 s, and the client repeats it.
