# The service of a pack

## Problem

With 64 archive services, nothing said which of them has a pack. A hash of the path gave a first guess. A GET that took 500 ms, each 404, DELETE and tombstone,
each probe and each listing went to all 64. So a slow archive got 64 times the requests, and became slower. On 24 nodes and 8 services, 20,715 GETs of nodes became
144,189 requests while a zone hung. The hash also kept sending packs to a service that was down.

## Where the service is recorded

| Option | Result |
|---|---|
| A field of `Begin` and of the row of a pack | Not built. A location has only the ID of the pack, so each reader would need the row too: followers, manifests, restores, exports and the children of a split. A tombstone or an orphan has no row. |
| An index in the ordinal | Not built. It needs a registry of small numbers, and leaves 18 bits for the objects of a backup. |
| **32 bits in the boot ID of the name, and a flag in the ordinal** | No row, entry or message changes. `Begin` records the name before the PUT as before, and another service is another name by construction. The boot keeps 96 random bits. |

An archive of one service writes names without an ID, as before. If it is extended, those packs are old packs.

## What identifies a service

| Option | Result |
|---|---|
| Its index in `--archive` | Not built. After a merge or another order, a DELETE succeeds on the wrong service and erases nothing. |
| A random ID in one object of the service | Not built. The documented merge overwrites that object. |
| A random ID as the name of an empty object | Not built. 300 nodes race to create it, or wait for the control group. After a copy, two services have one ID, and a node cannot know that while one of them is down. |
| **A hash of the configured address, and an empty object with that name** | Each node knows the ID of each listed service without a request, also of one that is down. The object only matters after a move or a merge, which copies it last. |

The ID routes, and proves nothing: an empty volume at the same address has the same ID. The sequence markers prove identity.

## Absence and erasure

A copy of one service into another can run while the cluster does. A deletion to one service then misses a duplicate, which the old fan-out reached. Three rules close that:

- A deletion, a tombstone or a 404 counts only after this boot has listed the ID objects of every service. The listing is repeated after 10 minutes, and the checks of a removed pack last 17 hours.
- A listing that shows a pack on a service adds that service to those of its ID. That covers an interrupted copy, which has no ID object yet.
- An erasure lists all services before its pass and after its deletions, and a backup that it demands sweeps the objects that no record names.

So a node that starts while one service is down reads, but deletes nothing until that service has answered once. After a restart of all nodes, uploads wait too (ARCHIVE-57).

## Old packs

They keep their order by hash. A slow GET stays on its service. After a 404 the read asks all others, and the node remembers the result. After a failure it asks the next
service, which has the pack if the failing one was appended. It asks all others at a bounded rate of 4 requests a second, because a saturated archive fails everywhere at once.

## Selecting a service

A node takes the service with the fewest of its running uploads, and avoids one for 10 to 80 s after a failure or a slow upload. Nodes share nothing, so each learns
of a fault with one pack, or from its availability probe. A shard keeps its backups on one service. Otherwise a chain of 144 increments would need nearly all 64.

## Measurements

The routing alone, without the limiter and with markers on all services. It is one run of a development build on a busy machine, against two runs of the release acfe92bb, so only the counts are comparable.

| 24 processes | acfe92bb | With service IDs |
|---|---|---|
| A zone hangs, 8 services: GETs for each rebuilt MB, those of clients included | 342, 308 | 35 |
| There, new connections | 134,000, 120,000 | 7,909 |
| There, refused calls | 829, 1,054 | 0 |
| There, p99 of month-old reads; of recalls | 10.8, 10.0 s; 1.9, 2.1 s | 5.1 s; 3 ms |
| One of 16 services takes no write for 25 s: done after 120 s | 44%, 31% | 59% |
| There, requests for each pack | 896, 795 | 854 |

The routing ends the storm of GETs. It does nothing for the wave by itself, because markers and identity checks were nearly all of its requests.

The simulation of 51 nodes and 16 services (`--test archive_scale`) shows the same: with the routing alone, a pack cost 86 requests, a deleted pack 192, and one stalled service delayed every group.
With the limiter and the markers of each service too, its scenarios assert these bounds. The figures are of seed 0.

| 51 simulated nodes, 16 services | Routing alone | All changes | Bound |
|---|---|---|---|
| Requests for each pack, without the latency probes that an idle node sends too | 83 | 7.3 | 9 |
| The same while a service takes no write, or is stalled; first column with the probes | 478, 904 | 7.5, 8.1 | 12 |
| Share of the groups that such a service delays | 100% | 3%, 4% | 2/16 |
| End of the wave after its return | 14 s | 3 s | 10 s |
| Sent over live bytes | 1.14, 1.23 | 1.01 | 1.05 |
| Requests for each deleted pack | 192 | 5.9 | 8 |

Three further seeds gave 7.2 to 8.1 requests, and 2% to 9% of delayed groups, so the first bounds of 8 and 1/16 were inside the spread.
Of the 7.3, 1.6 are the ID object and the precondition probe, which precede the first pack of a node on each service.

## Cost on 300 nodes and 64 services

None of this sends a request to the control group or to a peer.

| Work | Requests to the archive | Before |
|---|---|---|
| Read, slow or not; deletion; tombstone; check of a removed pack | 1 | 1 or 64; 64; 64; 64 |
| ID object | 1 PUT for each node and service that it uploads to, in 10 minutes: at most 0.5 a second for a service | |
| Listing of the ID objects | The same rate, while nodes delete packs. While reads get 404s, up to 30 a second for a service. | |
| Availability probes | 0.5 a second for a service | 30, on an idle cluster |
| First start | No listing of packs | 64 for each shard |
| Routine backup | 1 listing, and 64 once an hour | 64 |
| Scrub, daily and after a change of leader; erasure | 64 listings for each shard and prefix, two or three times in an erasure | 64; up to 512 HEADs |
| One service is down | Each node loses one pack to it in 10 to 80 s, and probes it every 5 s. Reads of old packs add 1 request each, and 4 a second for a node. | Each request for its packs went to all 64, once a second |

## What remains

- A listing that must prove completeness waits for every service: the scrub, an erasure, the first backup of a leader and a backup of the cluster map.
- Each batch of deletions needs a listing of the claims on all services, so none is deleted while one answers nothing. A service that only takes no write holds the deletions of a shard
  until its DELETE times out, for up to 60 s. Its packs then go last.
- Join markers and abort markers are still written to all services. They are rare, and a merge must keep them.
- The chaos run has one bundled service, so only the simulation combines several with the other faults.
