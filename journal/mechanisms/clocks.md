# Mechanisms of the cluster time

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/clocks.md).

## Rounds

The cluster time is an interval. In a *round*, a node reads its own clocks and those of the members of its shards. The
interval extends from the third highest to the third lowest reading, so it contains the correct time while at most two
machines are wrong. Five or more readings yield their median, and three yield their minimum and maximum. The control
group takes no part.

Each node reports two clocks: its wall clock, and the last time on which three nodes agreed, continued on its monotonic
clock. The interval is the overlap of the two results. Wrong wall clocks alone therefore do not widen it, even while two
nodes are down.

| Clock | Used for | Relation to the cluster time |
|---|---|---|
| Aging clock | Idle times and placement | `policy.time_scale` and benchmarks change its speed. |
| TTL clock | [TTLs](../../docs/reference/placement.md) | Same speed |
| Request clock | Issue times of request IDs, as `Routing.cluster_time_us` | Same speed; ahead after a repair |

## Paused machines

The monotonic clock stops while a machine is suspended or paused, and a faulty clock source can make it jump. The machine
has no sign of either, so an irreversible step does not rely on an old round.

| Step | Time |
|---|---|
| Start of a TTL | The end of the interval of a new round |
| End of a TTL, and expiry of a request ID | The start of the interval of a round that is under 1 s old |
| Expiry of a [token](../../docs/operations/security.md#a-token-for-one-user) | Accepted by the end, and refused by the start of the interval of a round that is under 1 s old |
| End of the retention of a backup | The start of the interval of the latest round, advanced by at most 1 s |
| Time of a backup | The median of a round that is under 1 s old |
| Write time of a document | The time that most machines of a round under 1 s old have. The round needs three nodes, as the commit does. A time from a dispute is [corrected later](../bugs/search-22-disputed-write-times.md). |
| Repair of [times in the future](../../docs/operations/clocks.md#times-in-the-future) | None during a dispute |

An idle node starts a round every 10 s. It also does so after it has won an election, after a step of its wall clock, and
when the message of a peer carries a later time. Reads and commits without a TTL, search fields or an expiring token wait for no round.

## S3 services

A service refuses a signature whose time is 15 minutes off. The node then repeats the request with the time
in the `Date` header of the refusal, and signs later requests by that clock. The bundled archive accepts
any date.

## Repair of times in the future

| Stored time | Repair | When |
|---|---|---|
| The lowest issue time that a shard accepts | The request clock steps past it, and clients adopt the new time. No old retry is applied again. | Within 20 s |
| Start of a TTL or of a minimum residency, last access, write time of a payload, origin of the aging clock | It is lowered to the present. | After the cluster time has had no step for 10 minutes |

During a dispute, a request ID has the time of its client, if that is within the interval.

## Disputes

A dispute needs a node that was paused, has jumped with both the wall clock and the monotonic clock, or has restarted with a wrong wall clock. It ends when a further node answers, or when
NTP has set the clocks. In data format 3, a single wrong clock could leave times in the future. The charts of the dashboard use the clock of the node that serves them.

## Items of the LangGraph store

- An item that expires within the interval is still live if the interval is at most 2 s wide. If it is wider, a read raises
  `UnavailableError`, the migration fails for that namespace, and a sweep keeps the item.
- A TTL counts from before the commit of a put or a refresh. After concurrent refreshes, it starts at most 1 s before the latest of those reads.
- A TTL that starts during a dispute may end late. The first refresh or sweep afterwards limits the remaining time to the TTL. If a worker of an
  earlier release has written or swept that namespace, only a refresh is certain to do so.
- An item without a TTL never waits for the clocks. During a dispute, its `created_at` and `updated_at` may be any time in the interval.
