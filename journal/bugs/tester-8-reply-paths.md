# Test of the reply paths, the heartbeats and the commit loop

A model tester read 92cae62c to b44dc5a4, and ran real processes on a machine with a load of 30 to 230. Most runs used a release build of 6b3d134c.
It found no stale read, and no lost or doubled commit. It found one longer failover, [NETWORK-13](network-13-leader-that-accepts-no-connection.md).

## What held

| Run | Result |
|---|---|
| The history check of an upgrade from acfe92bb, with a rollback, four restores and 34 faults | No violation; 15,790 acknowledged commits |
| Two history checks: the default faults, and cuts, restarts and a rollback on seven nodes with splits | No violation; 4,944 and 4,549 acknowledged commits |
| 19 regression scripts: name servers, changed bytes, one-way cuts, blocked ports, changed addresses, copies of a cluster, a rolled-back node, and streams across splits | All passed |
| A leader under a checked load is killed, is paused, cannot connect to its peers, or receives no packet from them | The longest call took 0.4 to 0.9 s. |
| Only its peer port is blocked, or both ports reject connections | 0.9 to 1.2 s, as with acfe92bb |
| With the fix: two rounds of chaos with one-way cuts, connection cuts, kills, pauses, rollbacks and splits | Both passed |

| `tiermem-verify failover`, development build with the fix | Killed | Paused | Paused while idle | Cut off |
|---|---|---|---|---|
| Samples | 10 | 11 | 8 | 59 |
| Maximum, ms | 655 | 700 | 757 | 1,129 in the first 10, and 689 in the other 49 |

That one sample above 1 s is unexplained. It occurred beside the chaos run. acfe92bb had at most 659 ms in 45 samples of a cut.

## The changed tests

- The golden scripts `attachments` and `preferred_quorum` tick twice instead of once, which is the new interval of lazy voters. They still show that those voters get no attachment, and one merged append.
- The test of malformed frames now sends whole headers, so it reaches the decoder instead of a liveness timeout.
- The other transport tests only follow the new signatures. The fuzz test has one more kind of frame.

## Leads

- The simulated network has no reply paths, so its blocked ports drop responses that real nodes deliver.
- `send_reply` bypasses the queue of a link, so a response can overtake earlier ones. Raft tolerates that.
- A commit now also follows a split if its proposal was refused before the log. A timeout of that call gives `OUTCOME_UNKNOWN`, where the client got `NOT_LEADER` before. This is from reading only.
