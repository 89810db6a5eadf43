# The node that keeps the warm copy

## Problem

A month-old file of 1 MB took 2.5 times a plain TCP exchange on separate machines. A rendezvous hash
chose which of the three fresh copies stayed after the upload, and reads arrive at the shard's leader.
In a simulation with 12 shards, 23 of 64 warm payloads were on their leader. The others crossed the
network twice, and cost a round trip more.

## Options

The figures count the warm payloads of that simulation: five nodes, then a sixth, then a drain.

| Option | On the leader: at first, after the join, after the drain | On the joined node | Result |
|---|---|---|---|
| Rendezvous hash | 23, 18, 18 | 12 | The starting point |
| The holder answers the client | Not built | | The client needs a connection to every holder, and the holder needs the leader's access decision |
| The preferred leader keeps the copy and gets promotions | 64, 48, 42 | **0** | It broke joins |
| The same, and copies follow a leadership | 64 after the join; the drain was not measured | Those of the shards that it leads | Chosen |

The third option looked complete, and passed all scenarios, including the one that measures a join,
whose data is mostly fresh. But the balancer prefers to move the replicas of followers, which now
have no warm bytes, and a change of leader moved no payload. A new node would have added no NVMe space.

A preferred leader therefore compares its bytes in the file table with the shard's warm bytes, once in
each `cluster.balance_interval`. Below 95% it scans the groups and copies the rest from its peers, at the
priority of a compaction. The check has no state, and the first one follows a whole interval, so a
failover or a rolling restart moves nothing. It also converts the data of earlier versions.

The holder is the preferred leader of the map, not the current leader, so uploads during a short
term do not put copies on a node that is about to stop leading.

## Gain

Medians of month-old reads with TLS and an emulated round trip of 100 ms, in unoptimized builds:

| Size | Before | After |
|---|---|---|
| 16 KiB | 312 ms | 156 ms |
| 256 KiB | 337 ms | 164 ms |
| 1 MiB | 425 ms | 191 ms |

The later build also confirms reads in three hops, which took a recall from 214 to 158 ms. The location
of the copy by itself thus saves one round trip, and 1.8 for 1 MiB.

## Costs

- **One large shard.** The leader is preferred only while it has at least 0.8 times the mean free space of the
  shard's holders. Beyond that the hash decides. With 48 MiB in one shard on five nodes of 64 MiB, the
  leader held 22 MiB and the others 5 to 8 MiB. With the hash alone it held 15 MiB. Under
  that threshold, all warm bytes of a shard are on one node.
- **A leadership now moves bytes**: at most the warm bytes of its shard, once. The balancer's gain
  function does not charge for that. Its tolerance and `balance_interval` bound how often it happens.
- **Striping.** Chunks of large values were spread over the members, but all pass through the leader
  anyway. They now stay there, so one value reads from one device. The hash still stripes them when the leader lacks space.
- **A failed node** takes all warm copies of the shards that it led, in place of a share of five times
  as many shards. The bytes are the same, but fewer leaders rebuild them. This was not measured.
