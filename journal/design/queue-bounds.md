# Bounding queues in bytes

## Problem

With one node of six capped at 20 Mbit/s under 600 turns/s, a healthy peer built a frame of 4.4 GB and
reached 5.6 GiB.

The first guess was the send queue, but that already had a limit of 32 MiB. The cause is in how raft-rs
treats a heartbeat response: it frees one slot of a full window, or repeats the append to a follower that
is being probed. Either sends up to 1 MiB. Each read causes a round of heartbeats, and their responses
arrived in bursts, because they had waited behind the appends. One round of the event loop turned a burst
into one batch, which was encoded before its size was checked.

In the simulation, a follower at 20 Mbit/s under commits of 100 KB had more than 16 MiB of Raft messages
queued 1.6 s after the start, where the audit ends the run. With the change, the run passes the audit with
40 MB of entries, and the follower catches up without an election.

## Real processes

Six optimized nodes on one loaded machine served 600 turns/s on 600 groups for 110 s. Proxies capped the peer
traffic of one node at 20 Mbit/s for 90 s. Each cell is one run. "After" precedes the inbox budget.

| Cap | Highest peak RSS, before | After | Failed turns of 66,000, before | After |
|---|---|---|---|---|
| Steady, inbound connections only | 339 MiB | 365 MiB | 0 | 0 |
| Steady, both directions | 345 MiB | 309 MiB | 3,829 | 8,609 |
| Both directions, 120 Mbit/s for 1 s in every 6 | 4,052 MiB, with a frame of 3.1 GB | 382 MiB | 0 | 0 |

A steady cap did not reproduce the fault; it takes bursts. No run had a wrong answer.

The second row led to [the eviction of slow nodes](slow-nodes.md). The logged failures were timeouts of calls to the capped node. The likely
cause is that it keeps its leaderships, because its heartbeats pass while its payload copies do not.

## Options for Raft

| Option | Assessment |
|---|---|
| Only split batches and drop what does not fit | Bounds memory, but the slow link then carries mostly duplicates. |
| A small `max_inflight_msgs` | Limits the pipelining of small appends to healthy followers too. |
| Drop surplus appends in the output | raft-rs would still clone up to 256 MiB of entries for each acknowledgement. |
| 256 appends while a follower lags by at most 2 MiB, otherwise 2 | Chosen. The window is a function of the log and the acknowledged index, so it has no state to repair after a loss. |

A heartbeat response no longer opens the window. The leader sends an empty append instead, at most once in a
tick, and its response acknowledges the earlier ones or reveals a loss. Only the last option was built.

Priorities within one connection cannot protect heartbeats, because the kernel buffers megabytes. Control
messages have their own connection. The price, not measured, is a second write in a round that has both kinds.

## Audit

| Queue | Before | Now |
|---|---|---|
| Appends to one follower | Unbounded | About 2 MiB, or two larger entries |
| One Raft frame | Unbounded until encoded | 1 MiB, or one append; measured first |
| Outbound calls | 32 MiB, plus an encoded copy for each waiting call | 64 MiB until answered; encoded after admission |
| Inbound requests | 16,384 calls of any size | 256 MiB for each connection |
| Responses with payloads or snapshot chunks | 16,384 of any size | 64 MiB for each connection, reserved before the read; skipped after a cancellation |
| Log writer of a follower | Unbounded | The windows of its leaders |
| Log writer of a leader | 64 MiB of uncommitted entries for each shard | Unchanged |
| Responses that wait for a stalled log | One for each heartbeat | Repeated ones are dropped |
| Inbox of the Raft host | Unbounded | 256 MiB of appends and 32 MiB of other peer messages; the excess is dropped. Proposals and reads: the load limiter. |
| Unflushed rows of a snapshot download | Unbounded | 32 MiB for each download, which renews its session while it waits for the flush |
| Segment writer | Its callers | Unchanged; remote callers are inbound requests |
| Relay of a stream | One part | Unchanged |
| Pipeline of a client | Abandoned calls accumulated | 256 calls |

A frame counts for at most half of a transport budget, so two frames above that size can exceed it.
