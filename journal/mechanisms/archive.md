# Mechanisms of the archive tier

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/archive.md).

## Requests of a node

| Subject | Behavior |
|---|---|
| Ranges | One GET spans gaps of up to 1 MiB and reads up to 16 MiB, or 4 MiB of one large value. A larger read runs 16 GETs at a time. Concurrent readers of the same bytes share a GET. |
| Classes | One [limiter](../design/archive-limiter.md) for each service: reads of clients, control requests, promotion (also moves and deletions), repair (also space relief, backups and the rebuild of an active namespace), rebuild, upload, scrub. The first two wait only for a connection. Each later one yields for 2 s to the one before. |
| Window | Background reads and writes each have a window in bytes, with 256 KiB for each request. It starts at 4 MiB, and doubles in each round trip without delay. Four promotions always run. |
| Congestion | 503 or 429, or a round trip in which every request, or every read of a client, takes over twice the fastest of its size plus 50 ms. It shrinks the window, and below one request adds a pause of up to 16 s. The pause ends within 4.5 s of the last such signal. |
| Connections | For each service 128 reads of clients, 64 control requests, 128 background reads and 32 writes; 16 of a kind that has had no answer for 2 s. For all services 256 reads of clients and 256 background requests. The background thread has its own connections. |
| Background reads | At most 128 MiB in flight on each node |
| Budget | 50 tokens for each service. An answer adds one, and so does each second. A retry takes one, and a hedge ten. |
| Hedging | A read of a client sends a second GET after twice the recent median latency, or the p90 if that is higher, unless the latest read of the service was slow. |
| Retries | Up to 8 attempts, after an error and an exponential backoff with jitter. After a stall of at least 1 s, a request is repeated if a later one has been answered; otherwise one request tests the service, after 1, 2, 4 and then 8 to 10 s. An answer within 1 s resets that interval. |
| Timeout | A request fails when it receives nothing for 5 s; a background request waits up to 60 s while the service answers others. The PUT of an upload waits 60 s for a stall or for throttling. It counts as stalled after 20 s plus 2 s for each MiB, and a more urgent one after 5 s plus the same. The more urgent ones share one HEAD, which tests the liveness of their service. |
| Checksums | Every payload is verified before upload and after download. A mismatch is fetched once more before it counts as damage. |
| Latency estimate | The median of the p99s of the last 45 windows, each of at least 20 s and 50 GETs. Failed requests do not count. |
| Probes | Without other GETs, one every 9 s; one a second while the latency is unknown or changing |

## Several services

The name of a pack [has the ID of its service](../design/archive-services.md). "Its services" are the listed one with that ID, and each that has the object `service-ids/ID`.
For a pack without an ID, or with one that no service has, they are all services.

| Subject | Behavior |
|---|---|
| New pack | It goes to the service with the fewest running uploads of the node. A node avoids a service for 10 s after a failed request, or after an upload of at least 1 s that took four times the median. That time doubles up to 80 s. |
| Backup | All its objects go to the service of the previous backup, unless that one is avoided. |
| Read | One service. After a 404, damage or a failure, the other services of the pack. The node remembers where it has found up to 65,536 packs. A slow GET never asks another service. |
| Read of a pack without an ID, whose first service fails | The next service in its order. A node asks all others at most once in 250 ms for each of them. |
| Deletion, tombstone, absence | The services of the pack. The packs of an avoided service are deleted last. |
| ID objects | A node writes one before its first pack for a service, and again after 10 minutes. An advance of all markers writes each too. A node lists them on all services before its first deletion or proof of absence, and again when that listing is 10 minutes old; after an unknown ID or the 404 of a read, 10 s. After such a 404 it lists those of that service at once, and any change outdates its other listings. |
| Listings of all services | The scrub, an erasure, a sweep and a restore; the first backup of a leader, a demanded one, and one each hour. Other backups and the checks of removed packs list only the services of their objects. |
| Availability | A node probes one service every 10 s, in turn, and stays with one that fails. |

## Verification of uploads

By default a PUT carries `x-amz-checksum-crc64nvme`. The service must have stored a pack durably when it answers the PUT.

A new pack is read back before it replaces a local copy, unless the service proves that it verifies checksums. For that, it must return the checksum of
the pack, and must have refused a PUT of `CLUSTER_ID/checksum-probe` with a wrong checksum in the last ten minutes. The node then checks only the size of
the stored pack. The bundled service gives that proof.

Before a warm payload loses its local copy, its archive copy is [read back](../design/pipelined-migration.md): after a marker, and between two checks of its service for each pack. A GET has up to 2 MiB,
and spans gaps of up to 32 KiB, and the shortest further ones up to a fifth of the payload bytes. A node reads back 160 MiB of payloads at a time, with four GETs for each pack.

409 or 412 to a PUT: An earlier attempt may have succeeded, so the node compares the footer of the object.

`tiermem status` counts each failed attempt of a move as an abandoned migration.

## Versioned buckets

If versioning is enabled or suspended, nodes delete every version of a deleted pack. That needs
`s3:ListBucketVersions` and `s3:DeleteObjectVersion`, and no Object Lock. Otherwise the deletion fails,
`status` warns, and `erase` does not complete. Without versioning, each deletion asks for that state: with a GET if
`s3:GetBucketVersioning` is allowed, and otherwise with two LISTs, which cost more. If those are refused too, it sends a HEAD for
the pack, which fails with SSE-C, and uploads and deletes an empty object `NAME.pack.probe`. The versions of deleted claims and sequence markers
are deleted too, if the bucket permits that.

## Sequence markers

An outdated copy of the archive, such as the directory beneath a mount point, is refused too, whichever cluster has run on it.
The cluster recognizes it by *sequence markers*: empty objects that the control leader writes to a service and then records in the
control group. A copy of that service from before its latest marker is refused. A marker follows each change of the archive within
about 10 s, and there is one at least every five minutes. If the control leader cannot reach a service, it appoints a node to write the marker.

No payload loses a local copy or its previous pack until a marker on the service of its new pack has followed the upload. One marker covers all
earlier packs of that service. A service gets at most one a second for demotions, and one at once for a move, a repair or an eviction.

No service gets a marker while another one answers as an outdated copy. The writer of a marker asks all services for theirs, at most once a second, and waits
2 s for each, or 0.5 s for one that has missed the previous such *survey*.

Between its PUT and its verification, a pack is *stored*. It belongs to its open attempt, and counts as no copy.

| Event | A stored pack of a demotion or an eviction |
|---|---|
| A marker or a check is unavailable | Waits. After 5 s, its shard goes on with other groups. New uploads to that service fail while its markers fail. |
| The service is the wrong one, lacks the pack, or answers its marker with 507 | Is discarded |
| An erasure waits for its attempt | Is discarded at its next unavailable check |
| The shard gets a new leader | Is discarded |
| It has waited for 60 s | Loses the groups that a job without an upload needs |

A move, a repair and a rewrite fail at the first unavailable check, because something waits for their result. While no marker can be
recorded, the data stays where it is, and `status` shows `archive_write_failing`:

| Cause | What waits | A move to the archive fails with |
|---|---|---|
| The control group has no quorum | Uploads, demotions, and the compaction and erasure of packs. A node that has not reached the control leader since its start writes no backup either. | `UNAVAILABLE` |
| A service refuses even empty objects | The uploads, demotions and rewrites of its packs | `TIER_FULL` |

Commits fail with `TIER_FULL` once NVMe is full. A copy from such a period is accepted, because it
lacks no pack that has replaced a copy. If the cluster has used such a copy, copy its objects into the real archive.

Each marker covers all services at cluster version 7, after `take-ownership`, and after a change of the addresses, until all have taken a new one.
At version 7, no pack waits, and the control leader appoints no node.

## Tests

`cargo xtask test-s3` starts SeaweedFS on loopback, checks the replies that nodes depend on with boto3, and runs the demo
and three minutes of chaos with SeaweedFS as the archive. `cargo xtask test` makes the same boto3 checks
against the bundled service, with and without TLS. No test has run against Amazon S3 itself.

## Replies and the bundled service

A node does not retry a 401, 403 or 404, an expired token or a refused header. It treats an archive without a claim of the cluster as empty.

The bundled service serves path-style requests for buckets, PUT (conditional too), GET with ranges, HEAD, copy, DELETE, DeleteObjects, both ListObjects versions and multipart uploads.
It answers a write after it is synced, and a restart aborts unfinished uploads. Beyond loopback it is not durable by default, even if `archive.endpoint` names it.
