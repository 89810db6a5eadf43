# The cluster time as an interval

## The problem

`ClusterClock` had twelve methods that returned one time each, and a client combined four flags with its own clock. TIME-5 to TIME-27
were mostly cases in which a caller had picked the wrong one, or in which two of three nodes had "verified" a wrong time.

## The rule

A round yields the third highest to the third lowest reading. Data is hidden or deleted by the start, and a TTL starts at the end
(rule T2). `Agreement`, `deletion_time`, the times of all peers' messages and the adoption of a peer's time are gone.

| Question | Options | Choice |
|---|---|---|
| Which clock is a reading? | Wall clocks alone lose K1: two wrong ones beside two stopped nodes would delay every TTL. Confirmed times alone never recover from the suspension of all machines. | The range of the confirmed times, clamped to that of the wall clocks. Both contain the correct time. A unit test enumerates two wrong machines among 3 to 8. |
| When does a restarted node confirm? | It adopted the time of a peer, which could be that of two paused machines. | Only when the interval is at most 1 s wide. A node with a wrong wall clock now needs three peers. |
| How far does the start advance between rounds? | 15 s, as before, lets a jump of 15 s delete early. A round for each deletion would wake idle nodes. | 1 s. Retentions end up to 9 s later on an idle node. |
| Which round starts the TTL of an item? | T2 allows one under 1 s old. But a pause of both clocks does not age it, and T3 lets a refresh lower an expiry time, so a past end would lose the item. The messages of a preceding read would reveal the pause only while reads use heartbeats. | One that starts after the call. Concurrent callers share it. |
| Which round hides an item? | A cached round of the node needs a new request field, which f5579644 ignores. | The client caches the result of `verify_time` for 1 s, so each client that reads such items causes one round a second. |
| An item expires inside the interval. | T2 raises `UNAVAILABLE`, which a healthy cluster would do for one round trip at each expiry. | The item is live if the interval is at most 2 s wide. |
| When is the time read? | Only a time after the read proves an item live. Only one before it proves it expired, since another worker may refresh it. | After the read, and only for an item with a TTL. If it then seems expired, it is read again. |

## Lowering expiry times (rule T3)

A refresh stores `end + ttl`, also if that is lower. It does not lower by the answer of f5579644, whose end can be that of two paused nodes.

T3 also has a sweep lower every later value. That is wrong in two ways. A sweep visits a group by its earliest expiry tag, so it would not find
the item. And a migrated item may rightly expire later: PostgreSQL rounds the TTL to minutes, and an application may have set `expires_at`.
An item whose TTL starts in a wide interval therefore gets the metadata key `provisional` and the tag of time 0, and a sweep lowers only those.
f5579644 ignores the key. If its sweep resets the tag, the item is late until its next refresh.

## What remains a single time

Request IDs, `updated_at` and the time of a backup need one value, and neither bound is safe for `restore --at`. The first two take the time of one node, and a backup takes the
median of the confirmed times. If most of the reachable machines share one error, the time of a backup is wrong, as it was before.

## The leads

| Lead | Result |
|---|---|
| `check_request_age` uses the time of one node. | After a jump beyond the deduplication window, it would refuse valid IDs. A refusal now needs a recent round: `jumped_leader_refuses_no_request_id_as_expired`. |
| Restarted nodes adopt the past time of two paused machines. | The adoption allowed any past time, which then had three votes. It is gone: `restarted_node_adopts_no_past_time`. |
| A rerun of the migration deletes an outdated item whose source row has expired. | That is the deletion in the script of TIME-27. |
| 165 puts in 12 s during a tie with a hung node | Each round waited 2 s for that node, and 16 run at once. A round now waits only for as many nodes as last answered. Only a direct client was measured. |

The first two tests were not run against f5579644; those two failures are from reading.

## Measurements

One sequential worker, five local nodes of a debug build, one run each. The old client is optimized and the new one is not.

| Case | Put without a TTL | Put with a TTL |
|---|---|---|
| Client of f5579644, healthy | 1.26 ms | 1.61 ms |
| New client, healthy | 1.85 ms | 2.60 ms |
| New client, two of four nodes an hour ahead, the fifth hung | 2.07 ms | 3.23 ms; 3,626 puts in 12 s |

Both clients put, read, refreshed and swept correctly on two old and three new nodes, also with one of each stopped.

## What failed

The first version checked for a step of the wall clock in every `is_stable`, which the observer calls on each tick. Nodes then followed a step of
all five clocks by -30 days at once, and `read_under_a_provisional_time_counts_as_an_access_at_the_correct_time` committed before the repair of
the request floor, which may take 20 s. The check is again made only for clients and for new bounds.

The second version no longer set `Routing.is_time_verifiable`. During a dispute, each store call of a released client then took 2 s, also without a
TTL. Nodes therefore still derive that field and the two offsets from the interval; no new code reads the flag.

The request floor first took the start of the latest round, and so rose up to 9 s late. `times_in_the_future_heal_and_no_retry_is_applied_twice`, whose
window is 5 s, failed. The collection now takes a recent round whenever a result seems due.
