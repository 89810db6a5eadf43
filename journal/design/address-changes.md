# Changes of all peer addresses at once

## Problem

The cluster map holds the peer addresses, only a control quorum changes it, and that quorum needs the addresses. The
test of the stored formats showed it: it could only open its fixture behind proxies on the old addresses.

## Options

None of the rejected ones was built.

| Option | Decision |
|---|---|
| An offline command that rewrites the map in each directory | No. The map is also in the Raft log and in snapshots, and an operator would need the complete list on every machine. |
| A flag with `name=address` for each node | No. It is one more list to keep, and a stale one would overrule the map for ever. |
| Learn the address of each heartbeat's sender | Not enough. If all addresses change, no heartbeat arrives. |
| Exchange addresses with the `--join` seeds while the control leader is silent | Chosen. It needs no new option, and sends nothing in a healthy cluster. |

An announced address is kept in memory only, and expires after 10 s, so the map remains the only record. Seeds pass
addresses on, so each node needs just one that leads to the others. A wrong address is harmless, since every message
names its cluster and its recipient. `cluster_resumes_after_all_addresses_have_changed` gives each of five nodes the
address of another one and a single seed, and the fixture now opens on free ports.

A restored copy has the cluster ID of its original. If it can reach the running original, the two mix, as they did
before this change; the manual says so.
