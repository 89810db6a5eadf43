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

## Measurements

**10,000 shards on 300 processes did not become healthy** on 14 cores. The nodes started within 30 s and used 120 MiB each, but saturated those cores, and `init`,
`status`, `backup` and `erase` timed out. The profile of 40 nodes was flat; it showed reads of the index, allocations, and clones of the map.
A likely cause is that each new version of the map starts the tasks of all led shards.

## Not done

- A node still clones the map and rewrites its stored row for each version that it adopts, and a control replica decodes and encodes it for each command.
  Ending that needs a persistent map and one row for each shard, which is a change of the stored format.
- `status` returns one record for each replica.
- Splits and operator commands still return the whole map.
