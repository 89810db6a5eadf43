# Sentinel groups

## Problem

With 166 replicas, an idle node used 0.5% of a core, but three things woke all of them, at twenty times the messages: any routing probe of a client,
any `status`, and the absence of a member. During a zone outage, every group has an absent member. 300 nodes on 14 cores have 4.6% of a core each.

## Options

| Option | Result |
|---|---|
| A separate liveness protocol between nodes | Not built. It is a second failure detector, and would not notice a halted or empty replica. |
| A probe names its shard, and wakes only that. | Not built. Released clients name none, and each other shard of a failed leader would stall its first request for an election. |
| One group for each pair of nodes stays awake, and passes its suspicions on. | Chosen. It needs no new message. |

- A follower that is told of a suspect continues as if it had missed five ticks. A running leader thus has one tick to answer before any election.
- A leader that is told counts the peer as absent, sends one heartbeat, and stays idle. Idle ticks count in full toward the delay of the core.
- A group whose followers all have a sentinel becomes idle after 300 ms instead of 2 s.
- The control group is no sentinel. A cluster with one data shard therefore keeps its earlier timing.
- One missed heartbeat wakes an idle replica, so failures are detected within 4 s without any request. `status` therefore wakes only the sentinels of the node that answers it.
- A follower that a third member wakes also wakes the leader. Otherwise a member that cannot reach an idle leader would depose it.

## Measurements

In the simulation, nine nodes with 180 shards sent 2,896 Raft messages in 4 s while idle, and 14,649 with ten demands a second on every node. Awake groups send 20 times the
idle count. I expected twice the idle count, and had overlooked that each event loop of a node has its own sentinels.

Sentinels alone did not make 10,000 shards on 300 processes healthy; [the large maps](large-maps.md) have the other causes.

The first version did not become idle on real processes: 60 nodes with 1,997 shards used 3.9% of a core each, against 0.5% before. By reading, a node gained a slow tick whenever it
became idle, so its followers missed a heartbeat and woke other nodes. Simulated nodes tick together, which hides that. Slow ticks now follow a fixed grid. The same cluster then used 0.55%.
With the earlier ticks, `nodes_that_tick_at_different_times_return_to_the_idle_message_count` counts 968 messages instead of 736.
