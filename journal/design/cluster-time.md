# Cluster time

## The problem

Format 3 read the wall clock of whichever node led a shard. In a trial, two nodes ran 90 days ahead for
15 s: 13 of 40 groups with a TTL of 7 days were deleted, and after the correction 32 of 40 commits
failed, because the request floor had risen for good. The simulation had missed it. Its skew was at most
5 minutes, below the deduplication window, its TTLs were either 0.5 s or 1,000 years, and its clients
took request IDs from the true time.

Six scenarios in `scenarios/clocks.rs` were written first, and all failed: a floor 90 days ahead, TTLs
that ended late, "erasure is behind" after a start 3 days in the past, and a refused commit after a restart.

## Every use of a wall clock

| Use | Now |
|---|---|
| Expiry, request floor, `SetTimeScale` | Confirmed cluster time; they wait without one |
| Start of a TTL, limit on issue times | Upper bound of the cluster time |
| Issue time for clients | Cluster time, with a flag while it is unconfirmed |
| Write times, imports, exports | Upper bound |
| Touches, aging | Lower bound |
| Erasure and scrub intervals, holder rotation | Cluster time; they start once a quorum has answered |
| Origin of the aging clock | Median of the founders |
| Tokens | They have a creation time for display, and never expire |
| TLS | Certificates span 1975 to 4096, so a clock reset to 1970 refused them. They are checked at a fixed time |
| Signatures at the bundled archive | Any date; TLS prevents replays |
| Signatures at an external S3 service | The local clock until a refusal has another `Date` |
| Charts of the dashboard | Still the local clock; nothing is decided from them |

## Options for the time

| Option | Why not |
|---|---|
| The control leader publishes the time | One clock again, and the data path must work without the control group |
| Each replica vetoes an `Expire` by its own clock | Apply would not be deterministic, and it protects no TTL start |
| A node with a skewed clock exits | Two wrong clocks and one crash would stop a shard |
| Median of the reachable clocks | With two nodes down, two wrong clocks are the majority of three |
| Median of the peers' estimates | An error that a majority has adopted never leaves |
| **Clamp the previous estimate to the bounds of a quorum** | Chosen |

The third highest of the sampled clocks cannot be ahead of every correct one, and the third lowest
cannot be behind. Five samples make both the median. With three or four the bounds are wide, and the
estimate, which runs on the monotonic clock, stays where it was. A sample is an interval as long as its
round trip, so a process that pauses during a round learns nothing instead of something wrong. A unit test
enumerates two wrong clocks among 3 to 8 samples.

A node that restarts adopts the confirmed time of a peer, clamped by the same raw clocks. The restart rule
means that such a peer exists or all five members are up. The exception is a restart of all survivors of
`declare-lost`: their time is provisional, TTLs start at its upper bound, and nothing expires.

A node samples the members of its own Raft groups every 10 s. Sampling the five control replicas would have
given all nodes the same median, but also 1,500 connections at 300 nodes, and no time while they are down.

## TTLs and the aging clock

TTLs ran on the aging clock, so a benchmark that advanced it deleted other users' groups. Rewriting the
stored times would visit every group before the first expiry. Instead the map stores one offset, taken when
a cluster of format 3 first runs: the TTL clock continues from the aging time of that moment at speed 1.

## Healing a floor in the future

The obvious repair, lowering the floor, is wrong. Clients had adopted the wrong time, so IDs between the true
time and the floor were applied, and their results collected. Refusing IDs from the future only postpones
their second application until their time arrives. The floor therefore stays, and the request clock of the
whole cluster steps past it. Issue times are opaque to clients, which adopt the new one. Other shards
hold their floors for one deduplication window after the step, so that retries in flight keep their results.

## Healing times in the future

The shard row records the latest start of any TTL. If it is unknown (format 3) or in the future, one entry
queues a pass through the garbage queue that lowers TTL starts, access times and holds. The limit of that pass
is the recorded start, which later commits raise; a fixed limit would shorten their TTLs by the length of the pass.

Lowering is itself dangerous. If every machine boots in 1970, all stored times look like the future, and after
NTP has set the clocks every lowered TTL has ended. The pass, and the repair of the aging origin, therefore wait
until the cluster time has had no step for 10 minutes.

The pass also lowers the write times of payloads, which had kept three local copies until the wrong time arrived.
It visits only the payloads of groups whose access time is in the future, so an upgrade scans no others. The shard
cannot decode the placement history, so each evaluation limits the minimum residency to its own length from now.

## External S3 services

`object_store` signs with the local clock and takes no other, so a layer of its HTTP client signs again with
`aws-sigv4`. The time is the `Date` of the service, not the cluster time: it is the clock that decides, and it is known
before a quorum is. Giving up the leaderships was rejected because the balancer would return them. The local clock still
decides whether the certificate of the service is valid, and when `object_store` renews role credentials.

## In the simulation

Two clocks jump by up to 140 years in 40% of the seeds, beside all other faults, and 15% start with two wrong
clocks. Clients take request IDs from the nodes. An audit fails a seed if a node confirms a wrong time, a new
request ID is refused, or a group with a TTL of 12 minutes disappears early.

## With real processes

A preloaded library shifted `CLOCK_REALTIME` of two of five nodes by 90 days. Each row has 20 groups with a TTL of 7 days.

| Build | Groups lost | Commits that failed afterwards |
|---|---|---|
| Format 3, 5 s of skew | 10 | 8 of 20 |
| The same directories after the upgrade | No further one | 0 of 20 |
| Then 13 s of skew | 0 | 0 of 20, and 0 of 20 during the skew |
