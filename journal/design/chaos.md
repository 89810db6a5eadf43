# Chaos runs on real processes

## Problem

The simulation replaces the disk, the index, the Raft log, the sockets and the client. Direct I/O, the recovery of
the two storage engines, the TCP transport and the client's retries had therefore never met a fault together.

## Design

`tiermem-verify chaos` starts the real binary on loopback and shares the workload and the history checker with the
simulation. `record` runs the same traffic and checks against a cluster whose faults come from elsewhere.

| Question | Choice | Rejected, and why (none of these was measured) |
|---|---|---|
| How to cut links | A TCP proxy at each advertised peer address. The handshake names the sender. A cut stalls data and delivers it late. | Packet filters need root. Resets alone never exercise a timeout, so only a quarter of the partitions close connections. |
| One-way cuts | Two kinds: by direction of data, and by who opened the connection. | The first kind alone: the transport closes a silent connection after 1.5 s, which makes that cut two-way. |
| Cost of the check | Rounds of about a minute on fresh groups. Each round reads 48 earlier groups again, and the last reads all. | One history: the checker's memory grows with the square of the calls on a group. |
| Order of faults | A shuffled list of all 22 kinds. Faults overlap until a heal, which follows about half of them. | Independent draws leave kinds out of a short run. |
| When damage stops counting against the limit of two machines | When the damaged file is gone (by inode) *and* a later status is healthy. A node with unread damage is wiped when the limit is reached. | A few scrub intervals: it would have assumed what bug 1 shows to be false. |
| Damage to packs | Only in a group of its own that has an NVMe copy. | Any pack: a demotion drops the other copy, and the guarantees assume a durable archive. |
| `declare-lost` | Only for a destroyed node, after a shard has lacked three active voters, or a leader, for 8 s. | Declaring at once would hide a stalled replacement. |

The seed fixes the order of the faults and the requests, but not the timing, so a failed run keeps its logs, its
history and `logs/faults.log`, whose timestamps match those of the servers.

Limits: SIGKILL loses no unsynced write, so only the simulation covers a power loss. Clients reach a node that is
cut off from its peers. That exposes stale reads, but it does not test a cut between client and node.

## Bugs in the system

1. **The scrub accepted a truncated segment.** A truncated file, or a flipped bit in the last batch of a crashed
   segment, looks like a torn tail, and only the check after a restart compared that with the index. No round failed:
   the sign was how often the run had to wipe a node with unread damage. By hand, with a scrub interval of 1 s, a
   segment that was cut in half was still there after 25 s, and the status was healthy with two intact copies. The
   scrub now compares the valid length with the references. Test: `scrub_replaces_a_truncated_segment`.
2. **An empty node never rejoined once all its seeds had been replaced** (seed 12, six nodes, after seven
   replacements). It asked only its `--join` endpoints. Two other nodes were recovering, so six Raft groups needed
   all members and had no leader after 120 s. Each member now sends one heartbeat a second to the nodes in turn, and
   an empty node joins through the sender if that map lists its name and address. Test:
   `erased_node_rejoins_after_all_its_seeds_were_replaced`.

## Bugs in the harness

- Seed 3: a commit right after the deletion of the filler data was refused with `TIER_FULL`. I had assumed that
  `healthy` implies free space, but segments are reclaimed in the background. That commit now has the same 60 s as
  the commits at the end of a round.
- Seed 12: `declare-lost` came after 60 s instead of 8 s. A new node cannot join without a control quorum, and each
  status from it, which lists no shards, restarted the timer. Such a status is now ignored.
- Seeds 16 and 18: the operator's client knew only the first five nodes, and failed once all had been replaced. It is
  now created again after each replacement. The clients of the traffic learn the new nodes by themselves.

## Results

Seeds 1 to 20, with five to seven nodes, runs of 3 to 9 minutes, and all faults or a subset: 122 rounds passed, with
266,000 commits, 272,000 reads, 34,000 moves and about 1,200 faults. No history broke a guarantee. The four failed
runs are described above (seeds 3, 12, 16 and 18), and each seed passed after its fix. The largest sampled disk usage
was 442 MiB. Apart from the delayed `declare-lost`, the longest wait for health was 32 s.

These were development builds on a shared machine with a load average of 80 to 210 on 32 cores, so a round had only
15 to 130 commits a second. An idle machine tests a higher rate.

## Failover

`tiermem-verify failover`: five nodes, the default configuration, and a commit and a read every 10 ms on each of ten
shards. One sample is one shard that the failed node led, from the fault until a commit and a read that began after it
have succeeded. Development build, peer traffic through the proxies, 32 cores shared with compilers and other clusters.

| Trials of each fault | Load average | Fault | Samples | p50 | p99 = max | Client errors |
|---|---|---|---|---|---|---|
| 6 | about 100 | kill | 14 | 473 ms | 732 ms | 0 |
| | | pause | 13 | 512 ms | 780 ms | 0 |
| | | cut | 16 | 546 ms | 668 ms | 0 |
| 30 | 80 to 125 | kill | 70 | 527 ms | 1,389 ms | 0 |
| | | pause | 66 | 577 ms | 867 ms | 0 |
| | | cut | 73 | 566 ms | 1,169 ms | 0 |
| 15 | 110 to 210 | kill | 38 | 677 ms | 1,515 ms | 0 |
| | | pause | 30 | 769 ms | 1,293 ms | 0 |
| | | cut | 37 | 701 ms | 1,412 ms | 0 |

With fewer than 100 samples, p99 is the maximum. No call failed, but the target of 1 s at p99 was missed in the two
longer runs; in the run of 30 trials, 4 of 209 samples were near or above 1 s. The election timeout is 350 to 600 ms,
so a second election would explain them, and so would a wait for a CPU or an fsync. I did not separate these causes,
and did not tune the timeout on an overloaded machine.

## Release builds on idle machines

`docs/reference/guarantees.md` has the figures. Failover is under 1 s there, so the misses above came from the
load of the machine. Three further runs of 25 trials at commit c323e5c had 537 samples, with a maximum of
898 ms and no client error.

Seeds 104 to 106 each ran for 60 minutes at commit c323e5c: 182 rounds and 1.9 million commits, with no
violation. Seeds 200 to 203 each ran for 16 minutes at 501355e, after the speed changes and the overrides:
72 rounds and 633,000 commits, with no violation. The operator ran `declare-lost` 22 and 11 times.

## With splits, joins and all scrubs: replicas that a moved shard leaves behind

| Commit | Seeds | Result |
|---|---|---|
| 15a2501 | 7101 | Round 1: "node-1 has not rejoined". It predates 74c8636, which drops empty replicas of term 0. |
| 5de78be | 7201, 7202 | Rounds 1 and 12: a restarted node could not bind its HTTP port. Those VMs take ephemeral ports from 16,384, inside the launcher's range, and both ports were above that. The next runs had their own network namespace, and did not show it. |
| bdf4fa8 | 7301, 7302, 7303 | 15 rounds each pass. |
| bdf4fa8 | 7101, 7201, 7202 | Rounds 12, 5 and 12: "has not rejoined" after 120 s. |

In all three, `status` is healthy, and exactly one replica is inactive: `applied_index=0`, no members, no leader, and
a term of 71, 37 and 92. So 74c8636 was half of the fix. `is_stray` requires term 0, because dropping a replica
would forget its vote. A replica that has heard from a leader, but got no snapshot before its shard moved on, stays
for ever. The history checks of the 71 completed rounds passed; those of the three failed rounds were not reached.

The simulation had passed 130,000 seeds with this fault, because its definition of health looked only at leaders.
Each seed and each scenario now also waits until every replica of every node that is not lost is active.

| Option | Decision |
|---|---|
| Ignore empty replicas in the launcher | No. A node with a wiped disk would look rejoined. |
| Let the empty replica ask the voters of the map, and take a tombstone | No, by reasoning only. A tombstone deletes the vote, and an empty replica would accept one from any lagging member. |
| Close it, and keep its term and vote for the next `create_empty_replica` | Chosen. It needs no peer and forgets nothing. A replica that hears from a leader stays open, and a restart opens none until a message arrives. |

Reading the removal path showed a second fault, which no chaos run had reached. A replica *with* state learns of its
removal only from the members that it knows. If those have all left too, it stays for ever, with its rows. It now also
probes the voters of the cluster map; their answer is the same committed configuration as that of an old member.
Both faults have a scenario in `membership.rs` that failed before the fix.

"Error while trying to reuse recycled file" came from erasure: it deletes the files that raft-engine keeps for reuse,
and the engine cannot be told. It logged two errors and created a new file. Turning reuse off would cost a change of
file metadata in each fsync (not measured), so the engine got a file system whose `reuse` creates the file itself.

After both fixes, seeds 7101, 7201, 7202, 8001 and 8002 each passed 15 minutes: 84 rounds and 470,000 commits, with a
longest recovery of 45 s. Four of them shared one 8-vCPU VM, at a load average of 40 to 60. Each had 9 to 11 splits,
11 or 12 kills of the control leader and as many replaced nodes, but only five joins and drains together: a drained
node keeps running, and the run stops adding nodes at ten processes.

At commit 323a804, seeds 8101 to 8105 each passed 13 minutes: 72 rounds and 383,000 commits. Seed 8003 had six nodes
and only kills, pauses, partitions, lost disks, splits and changes of members. It passed 24 rounds and used 49 nodes
in all before I stopped it. 8,000 simulation seeds passed with the new check; the last 2,500 had 4,284 splits, 3,522
joins, 659 completed drains and 963 power losses of the control leader.

At commit 7e6097b, seeds 9451, 9452, 9461 and 9462 each passed 60 minutes, two on each 8-vCPU VM: 261 rounds, 95 splits, 11 joins, 9 drains
and 179 kills of the control leader. The longest recovery took 47 s. Simulation seeds 2,000,000 to 2,099,999 passed at the same commit.

At commit 147d0cb, two runs of 16 minutes passed, each in its own network namespace: 36 rounds, with a longest recovery of 29 s.
The first run of seed 21 had failed in round 15, when a restarted node reported "address already in use". The test suite was running
on the same loopback interface, so a port collision is the probable cause; I did not identify the process that held the port.
The same seed passed in isolation. 100,000 simulation seeds passed at commit 824c7c9.

Lazy voters did not visibly slow failover. At 147d0cb, the longest of 117 samples over five kinds of fault was 743 ms. At 7e6097b, 125 trials had
a p99 of 605 to 659 ms, and three of 916 samples took 1.0 to 1.1 s. In a PID namespace without its own `/proc`, the pause trials hang:
`freeze_node` waits on `/proc/PID/task` of an unrelated process. A network namespace alone is enough isolation.

The `chaos` and `failover` figures of docs/reference/guarantees.md are from commit 147d0cb.
