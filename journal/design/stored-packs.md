# Uploads without a central step

## Problem

On 300 machines with 64 archive services, a wave uploaded 167 GB and discarded 95% of it ([the first run](full-size.md)). Four things fed each other:

- Each upload called the control leader, which wrote a marker to every service. One slow service failed the advance for all.
- A failed advance discarded every waiting pack, and each node then ran its own advance, under a new writer ID.
- After a failed or old identity check, each upload ran its own, with two listings of all services. That alone collapsed a wave without a fault.
- All nodes raced to register the services, and each check listed what they had left.

The checks themselves are needed (ARCHIVE-40, 43, 45 and 46). So they keep their order, and only their scope and their sharing change.

## Decisions

**A marker for each service.** The low 32 bits of a writer ID are the ID of its service, so the map, its command and the object names keep their format.

| Option | Decision |
|---|---|
| A new map field and command for each service | No. It needs a second format and an upgrade of the stored state, for no further property. |
| Use the index in the existing vector of numbers | No. Nodes may list the services in different orders. After a merge, a node would check one service by the copied marker of another. |
| **Bind a writer to the ID of its service** | Chosen. The random part of the ID shrinks to 32 bits. A collision matters only between two copies of one cluster on one service. |

A marker that is not on its service, or whose service is not listed, may stand for packs on any service. Only an advance of all services replaces it, and until then each check covers it.
My first idea let an empty service take a new marker once its old one was found elsewhere. That would have accepted a copy of the other service from before the merge.

**Tickets instead of a call for each upload.** A node numbers its changes, and has one call in flight for each urgency. The control leader numbers the calls on arrival. An advance covers the tickets
from before its start, so no clock is compared. Background calls and the advances of a service start at most once a second. A move starts both at once, still one at a time.

| Option | Decision |
|---|---|
| Put the tickets into the heartbeats | No. A move would wait for two of them, or need a second path. The separate call is sent only while a pack waits. |
| Advance all services on a fixed timer | No. An idle cluster would pay for it. |
| Repeat the same marker after an unanswered PUT, to keep the writer ID | No. That PUT may have reached an outdated copy, which the recorded marker would then make current. |
| Let each node write markers if the leader cannot | Removed. It was the herd, and needed the conflict rules of ARCHIVE-27 and 34. The leader appoints one node, and still starts and records the advance. |

**A stored pack stays in its open attempt.** The shard has already committed the attempt and the name of the pack. Erasure, splits, backups and the collection of packs all handle that state, and no row refers to the pack.
After 5 s the attempt moves into its own task, and its caller goes on.

| Option | Decision |
|---|---|
| A row for each stored pack, and a later attempt that adopts it | Not built. It would survive a change of the leader. But only the attempt that wrote a pack may refer to it, and releases, erasure and the lineage of splits rely on that. Each adopted group would also be planned and begun twice. |
| **Keep the attempt open** | Chosen. A new leader uploads the packs of the last 2 to 3 s again. At the 337 transfers in six minutes of the first run, that computes to about 0.5% of the bytes of 600 shards. |

Erasure waits for open attempts, so it tells the leader to end the stalled ones. A shard has at most 24 detached attempts, and starts no upload to a service whose markers fail.
A 507 to a marker counts as a failed check, because only deletions make space. So do eight unanswered read-backs while the service passes its own check.

**Shared checks.** A check of a service with its own marker is one GET. The callers of a node share it, and also its failure. The whole check lists only the current registration, and none while every service has a marker.
Only a write registers the services, and the control leader does so before it confirms the claim. The marker stands for the claim too, so the control leader writes none while it finds no claim.
A HEAD for each pack replaces the [shared listing](upload-requests.md) and its wait of up to 6 s. At the prices of S3, a listing for eight packs costs more than their HEADs.

**The pause after a failure** is a quarter of the duration of the outage, from 0.2 s to 8 s. It used to double with each failure, also with concurrent ones, and the task then had a second backoff of up to 8 s.

## Results

These are single runs of an upload wave with 24 local nodes and 96 packs, on a busy machine. "After" has the [service IDs](archive-services.md), but not yet the limiter, and is a development build.
The bandwidth permits 7.2 s. Figures marked * are from earlier runs of acfe92bb.

| Case | Before | After |
|---|---|---|
| 16 services, no fault | 16.3 s; 131 requests a pack | 9.7 s; 11.8 |
| The same after 65 s of idle time, which tests the shared checks | 12 to 24% done after 60 to 90 s; about 1,270* | 9.4 s; 11.5 |
| One of 16 takes no write for 25 s | 31 to 44% done after 120 s; 1.75 to 1.95 times the bytes; about 850* | Done 3.0 s after its return; 1.001; 17.2 |
| One service answers 503 to markers for 8 s | 1.09 to 1.16 times the bytes; 29 to 34 writer IDs* | 1.001; 4 writer IDs; done 2.5 s after its return |
| One service answers 503 to all writes for 8 s | 13.7 s after its return, of which 7.7 s without progress | 19.1 s, with at most 2.1 s without progress. The upload limiter of acfe92bb was still active. |

Without a fault, 6.4 of the 11.8 requests belong to this design and to the first use of a service. The others are the liveness HEADs and the latency probes. With the fault, those probes add the rest.

In the simulation of 51 nodes and 16 services, the service IDs alone gave 85 requests for a pack and 192 for a deleted one, and a stalled service delayed all groups.
With the limiter and this design, that is 9.7 and 5.9, and 3 to 4% of the groups wait, until 3.5 s after the return of the service.

The steps were built and measured together. Only the cases above separate their gains.

The simulation checks the order by the ETags of the archive: when a row first refers to a pack, a recorded marker on its service must be newer. It catches the planted bugs `earlier-marker` and `running-advance`.

## Cost on 300 nodes with 64 services

These figures are computed.

| Requests | In a wave | While one service fails |
|---|---|---|
| Calls to the control leader | At most 300 a second | The same |
| Control entries | At most 5 a second | The same |
| Markers, on each service | One PUT, one listing of two keys and one DELETE a second | On that service, a GET and a PUT from at most two nodes, at most once a second. No more on the others. |
| Each pack, on its service | The PUT, a HEAD or the read-back, and two shared GETs; three for an only copy | One shared GET every 4 s from each node with a stalled pack |
| Peers | None | One call to the appointed node for each attempt |

## What remains

- A change of the shard leader discards its stored packs. So does an unavailable check in a move, a repair or a rewrite, and at cluster version 7.
- At cluster version 7, and while a marker is unbound, each check covers all services. It is shared, but one failing service fails it. At version 7 the control leader appoints no node.
- Deletions need a listing of the claims on all services, so one unreachable service delays all of them. So does the first confirmation of the claim by a new control leader, which booting nodes wait for.
- Deletions and backups are followed by a marker on every service, at most every 5 s.
- The last two markers of each former writer stay, for stopped copies of the cluster. The first advance of a new writer lists those of its service.
