# Repairing a lost node

## Problem

Two lost machines of 50 had been repaired at 73 MB/s each, and the target is 500 MB/s with recall p99 within 1.5x. The code had these limits:

| Limit | Change |
|---|---|
| Replica sets were windows of a ring, so the ten shards of a node had eight other members and four other leaders | Two patterns of offsets with distinct distances: up to 40 peers |
| A new member hears only from the leader, and read every copy there | It reads from both surviving copies |
| The leader downloaded every lost warm copy, and kept it | All members download a share, which later moves to the leader |
| Groups were repaired in key order | Groups with fresh payloads go first |
| An entry took no further group after 12 changes | 96 while a lost node is replaced |

Wider replica sets have a price. There are 20 triples of nodes that share a shard for each node, instead of 6, so on 300 nodes three simultaneous
failures hit a shard with a probability of 0.13% instead of 0.04%. Existing clusters keep their replica sets.

## Simulation

Each node sends at most 8 MB/s, and has about 50 MB of files of 256 KiB. One seed of
`cargo test -p tiermem-verify --test scenarios measure_repair_rates -- --ignored --nocapture`, with six concurrent attempts for each shard:

| Nodes | 6 | 12 | 25 | 50 |
|---|---|---|---|---|
| Rate of the repair, in links | 2.3 | 3.3 | 6.2 | 10.5 |

It models only the link of the sender. Each shard has one recipient, so ten shards cannot exceed ten links. My first version had
links of 1 MB/s and showed 1.2 to 2.1 links with any code, probably because one transfer delayed the heartbeats behind it by most of a second.

## 24 machines

2-vCPU VMs with TLS in five zones served 80 turns/s each on 72,000 groups. One process was killed, with a `failure_timeout` of 10 s. One run each:

| Build | Copied | Rate | Best second | Recall p99 before; during |
|---|---|---|---|---|
| Before | 1,474 MB | 184 MB/s | 453 MB | 15.9; 32.8 ms: 2.1x |
| With the changes, and six concurrent attempts instead of three | 1,336 MB | 191 MB/s | 445 MB | 16.1; 45.1 ms: 2.8x |

**That is no gain, and both targets are missed.** I had expected the leaders to be the limit, but the old build already reached 184 MB/s, and no
node used more than one of its two cores. A repair of 134 MB for each shard is too short to show a bandwidth: the first copies were counted 2 s after
the node was marked as down, the ten snapshots arrived within 0.7 to 3.8 s, and the shards finished within 3.2 to 7.7 s.

I took the concurrency back to three, as the likely cause of the higher p99, and did not measure again. The rebuild of warm copies, which is
nearly all of a real repair, has not been measured on machines. The next run needs ten times the data.
