# Mechanisms of threads, background work and membership

These are the internal rules and thresholds behind [Architecture](../../docs/internals/architecture.md#threads).

## Threads

Requests, Raft and connections run on one thread, so that a hand-off between tasks wakes no other. While that thread would be over
65% busy, or polls of over 10 ms take 2% of its time, all tasks and their sockets move to a pool of `--worker-threads`. They return once they use less than 85% of one thread there.
The log, the index and migrations have their own threads; that of migrations also runs promotions and all paced requests to segments. Another keeps 8 MiB of free heap memory resident, so that requests seldom wait for the fault of a huge page.

Large transfers and background work have their own peer connections. Each poll is charged to the tenant of its connection.

A node has one event loop for every three worker threads. Work that concerns several replicas, such as a split or the installation of a
snapshot, locks the replicas of all loops. A loop writes its messages to the sockets itself, unless earlier ones are still queued.

The *apply thread* computes the row changes of followers from an index snapshot, and the loop then stores them. The loop discards that work and applies the
entries itself if the replica becomes the leader, splits or changes its members, or if the thread takes more than 50 ms.
A node that leads over 1,600 commits/s on the pool applies all entries on its loops.

## Background work

One reconciler on each node runs the tasks of all shards that it leads, such as repair, demotion, expiry and the scrub.
A task compares the desired with the actual state of one shard, and does the work that it finds. It runs again after an
applied entry, after a change of the map that concerns its shard, of the holders or the archive, at its own deadline, or after a backoff. Events start
it at most five times a second. Without any, it runs every five minutes. `task_runs` in the JSON status counts the runs.

## Membership

The cluster map names the five desired replicas and the preferred leader of each Raft group. Replica
sets start so that each keeps the zones apart, and a node shares its shards with up to 40 peers. The control leader marks a node as
down after `cluster.failure_timeout`, and assigns its replicas to other nodes [within limits](../../docs/operations/repairs.md#limits-of-a-repair).
The nodes of a [failed zone](../../docs/operations/repairs.md#zone-outages) are also marked as *awaited*: shard leaders keep the references to their copies.
A node that returns stays awaited until its unfinished moves have been reversed.

The control leader also runs the balancer. Shard leaders report their health, bytes and request rate
with their heartbeats, and it moves replicas and leaderships from nodes above the mean to nodes below
it, within the limits in [Operations](../../docs/operations/resize.md#grow). A heartbeat brings back only the entries
of the map that have changed. The versions of a map share their unchanged parts in memory, a node stores each as a delta, and only the changed shards
run their tasks. A client downloads a large map once, and then only its changes, until a split or a change of a node.

An *idle* group runs its Raft clock at a twentieth of the speed, until a request or a missed heartbeat wakes it. Of the groups that two nodes
share, one *sentinel* detects the failure of either, and tells the idle ones.

| | Sentinel | Other groups |
|---|---|---|
| Idle after its last request | 2 s | 300 ms |
| While a member is absent | Awake | Idle, once the absence is known |
| When a client probes the node, or reaches a follower | It wakes. | They stay idle. |

So a failover takes as long as in a busy shard, counted from the first probe, and about four seconds without one. While all replicas of a node
are idle, those of the control group included, its timers fire together once a second.

A node that lacks CPU time runs its ticks late. From a repeated lag of 30 ms on, it multiplies its Raft timeouts by the lag over 15 ms, at most by 20,
and keeps the rate of its heartbeats. An overload therefore delays a failover (QUORUM-83), but does not depose running leaders.

Each shard leader moves its own members toward the map. It adds a learner, waits until the learner
is active and caught up, and swaps it for a voter by joint consensus. A removed replica leaves a
tombstone that vetoes older configurations. Payload copies on a down, drained or removed node are
replaced by the migration engine.

## Access control

Tenants, quotas and token hashes are part of the cluster map. A layer in front of each transport
turns the token into a principal before it reads the message. Each request, and each part of a stream,
is then checked against the node's copy of the map, and against the namespace and the expiry of its token. Below the data service, the tenant is only the
first name of each key. A node forwards as an admin that selects the tenant of the caller, and names
its token, so that the leader checks for a revocation too.

For a quota of bytes, each leader scans the groups of the tenant in its shards, and adds the change of
each commit between two scans. The nodes exchange these counts through the control leader twice a
second. A tenant without that quota costs nothing. [Security](../../docs/operations/security.md) describes the behavior.
