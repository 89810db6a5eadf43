# Maps with 10,000 shards

## Problem

The limit of 4,096 shards held twice the data of the brief. Reading the code for a cluster of 300 nodes and 10,000 shards showed these costs.
A map of that size, with a floor for each shard, is 343 KB, of which the floors are 90 KB.

| Where | Cost | Change |
|---|---|---|
| Each request | A linear search for its shard | A sorted index, which the versions of a map share until a split |
| Each heartbeat after any change, 200 a second on the control leader | A clone of the map, and all floors in the reply | Only the changed entries and floors: 262 bytes for four floors, instead of 90 KB |
| Each moved replica | One entry of the control log for its floor, and the whole map as the reply | The leader batches floors, at most five times a second at this size, and replies with a delta. |
| Each probe of a client whose version differs from that of the node, as it does throughout a repair | The whole routing | One download a second; partial answers in between, which also update the replicas |
| A client with 300 endpoints | 300 routings at its start | 16 endpoints in each 50 ms |
| The backup of each shard | A clone and a digest of the map | The digest is cached for each version. |
| Each run of a task that may delete packs | A sum over all floors | Cached |
| Each payload that a repair reads; each listing; each partial routing | A scan of all shards | A scan of the local ones, or none |
| Timeouts of a client, erasure and revocation | A message with every endpoint or node | The first 12 |

With those changes, 300 processes still saturated 14 cores, and `init` and `status` timed out. Each process has 4.6% of a core there. A second round removed these costs:

| Where | Cost | Change |
|---|---|---|
| Probes, `status` and absent members | All groups awake | [Sentinel groups](sentinel-groups.md) |
| Each adopted version | A clone and a comparison of all shards and floors | `ShardTable`: chunks of 64 shards, shared between versions. It keeps the methods and the encoding of `BTreeMap`, which a persistent map of a library would not. |
| The same | A rewrite of the stored map | A log of deltas, until it is as large as the record |
| The same | Twelve tasks for each led shard | Only for the shards that have changed |
| Each run of a task | A set of all nodes; a scan of the holders | Both are cached. |
| Each round of segment reclamation | A scan of every replica: 12% of the samples of an awake node | Only those that have applied an entry |
| `init` | 50,000 segment checks, each an entry that woke its group; 300 encodings of the map | The first rows have the checks; one encoding |
| A change of an operator | The whole map for every node | A delta |
| The return of a zone | One entry for each node | One for each round |
| A client | The whole routing, up to once a second | The nodes and the changed shards |

## Measurements

One run each, in release builds without LTO, on a machine whose other cores were saturated. The changes were not measured one by one.

| Build | 10,000 shards on 300 processes |
|---|---|
| Before the second round | `status` times out. |
| Sentinels and the rows on the map | `status` takes 6 to 11 s. After 60 s, 4,622 shards still await their segment checks. |
| All changes | Healthy after 39 s; `status` takes 1.6 s. |

I had suspected the map first. Its clones were about 4% of the first profile; the segment checks and the awake groups mattered more.

**A zone loss under load still collapsed**, until [QUORUM-81](../bugs/quorum-81-election-storm.md) was fixed. With 140 turns/s, a `status` that took the first 28 s found leaders for 5,734 shards, and no later one was answered.
The nodes logged 22,666 transfers of leaderships in four minutes. An awake node needs about 3% of a core, most of it for sentinels, probes and pings. The burst of
elections then probably delays heartbeats, which causes suspicions, further elections and the tasks of new leaders.

## Not done

- Sentinels for each node instead of each event loop.
- 1,000 processes. One hundred idle nodes with 670 shards took 3.9 GB of proportional memory and 1.2 GB of tmpfs, so I expected 51 GB.
  But with 1,000 nodes and 4,096 shards on 14 cores, the available memory fell from 113 to 19 GiB within 52 s, and I ended the run. I do not know why a node needed twice as much.
- A control replica still encodes the whole map for each command, and every delta has all tenants and tokens.
- `status` returns one record for each replica: 29 MB of JSON here. The reply to a split or an operator command has the whole map.
- `backup` and `erase` were not measured at this size.
