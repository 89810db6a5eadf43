# Pipelined read-backs, large groups and promotions

## Problem

A node must demote 139 MB/s of scattered warm files, move a large group at that rate, and promote as much. [On 60 machines](sixty-machines.md), a cooling wave migrated about 45 MB/s a node,
with 172,000 GETs of 0.41 MB and 110,000 identity checks. A group of 1 GB moved at 29 MB/s, and promotions became slower as their demand rose.

## Causes

| Symptom | Cause |
|---|---|
| Small GETs, and a check for every second one | An attempt took 512 groups, and read them back in chunks of 16 MiB in **key order**. A chunk had a few files of each of about 15 packs, and checked each of their services twice: 3,750 chunks x 15 x 2 is 112,000. |
| The rate of read-backs | A chunk held `upload_memory` (96 MiB) until its slowest GET and the check after it had ended. A service had 32 connections, which carry about 300 GETs a second. |
| A large group | Each step of 48 MiB waited for its marker, up to 2 s, before the next one began. |
| Promotions | Under load the scheduler admits one chunk at a time. The promotions, the background segment writer and the reads for peers ran on the request thread, so each chunk held that turn for two passes of its queue. |

## Decisions

| Decision | Reason | Rejected |
|---|---|---|
| Jobs run in the order of their packs, in attempts of 16 MiB. | The files of a pack share GETs and two checks. `BeginMigration` writes 100 rows instead of 512 in one poll. | The order of services: an attempt would need only two checks, but all its connections would go to one service. |
| Each pack has a check beside its GETs and one after them. The packs of a node share those. | The time between the checks stays that of at most 16 MiB. A service gets one check of a node at a time. | One check a second for each service: with 64 services, each pack is on another one, so it saves nothing, and it lengthens that time. |
| A GET spans the shortest gaps, up to a fifth of the payload bytes, and all gaps of up to 32 KiB. | That bounds the download at 1.2 bytes for each freed one, except for payloads so small that the requests cost more. | A fixed gap: 1 MiB downloads up to 1.9 bytes, and 32 KiB needs nearly one GET for each file. |
| The checksums are computed from the response as it arrives. | There is no buffer, no copy and no page fault, and the read-back needs no memory permit. | |
| The GETs follow `scheduler.rate`, with their own budget. | Evenly spaced GETs keep the bytes in flight at the rate times the latency, whatever that is. | |
| The background thread has its own HTTP connections. | A connection stays on the thread that has opened it. With one pool, a read-back could run on the request thread, and the read of a client behind a migration. | |
| The next step of a large group starts once the transfers of the previous one have. Up to ten wait for their markers. | Each step is staged when it ends, so a new leader keeps the finished ones. | Steps of 1 GB: a change of leader would discard all of one, and a holder keeps an uncommitted copy only briefly. |

**Tried and removed:** a read-back waits for a marker after the latest PUT of its shard to that service. A pack with a row already has its marker, so I let it wait only for one after the start of the term.
`group_keeps_its_local_copies_if_its_service_refuses_the_marker` requires the stricter rule, which stays. It costs up to 2 s of latency, so a shard runs 24 such attempts.

## Cost on 300 nodes

A node sends one GET for about every second file and two checks for each pack, all to the service of that pack, and nothing to the control group beyond the markers of its uploads. It has four connections to a service for each
of its packs in flight there, at most 128, and 256 in all. A failed check cancels the GETs of its pack, and plans no upload. A failed GET ends the read-back of its pack, whose payloads are uploaded again, as before.
A stalled attempt starts no further step, so it stores at most ten, 480 MiB. A change of leader abandons at most 24 attempts of 16 MiB.
