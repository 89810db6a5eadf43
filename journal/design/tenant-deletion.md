# Deleting a tenant

## Problem

`tenant delete --recursive` ran in the command line: revoke the tokens, list the namespaces, delete
each, remove the name. A commit that had passed its last token check could be applied after the
listing, and the next tenant of that name then owned its data. A large commit spends the longest time
between that check and its Raft entry. A test showed a second path without any race: the new tenant
repeated a request ID of the old one, got the stored result, and nothing was written.

## Options

| Option | Cost for a commit | Outcome |
|---|---|---|
| Wait for a grace period and list again | None | Rejected: a paused leader outlasts any period. |
| Never reuse a name | None | Rejected: late data stays stored, and operators do reuse names. |
| An incarnation in every key | Some bytes in every row | Rejected: it changes the hash by which clients route, and late data stays stored. |
| A fence row in each shard, compared with an incarnation | One row lookup on five replicas | Correct, but every commit pays. |
| A fence row in each shard, compared with a map version | One integer comparison | Chosen. |

A write carries the version of the map in which it was authorized. The shard row has the highest
fence version, so only a write from an older map looks up the fence of its tenant. The version is read
before the token is checked; in the other order, a thread that pauses between the two steps would get
the version of the next tenant.

## Decisions

- The control group removes the tenant and its tokens in one entry, and reserves the name. The
  control leader resumes pending deletions, so the command line may die at any step.
- The deletion walks key ranges, not shard IDs. A child of an earlier split is visited, and a child of
  a later one inherits the fence and its cursor.
- One entry deletes 256 namespaces. The first design deleted "whatever the tenant has" on each entry;
  a delayed duplicate would have emptied the next tenant. The fence therefore records completion.
- Request keys and the counts of stored bytes include an incarnation: the map version of the latest
  deletion of any tenant at creation. The map keeps nothing for a deleted tenant. Tenants of format 3
  have incarnation 0, which leaves their request keys unchanged.
- The leak also has a reverse direction: a leader with an old map accepts an old token, and reads data
  of the new tenant. A leader therefore serves no read while its map is older than the highest fence
  of the shard, and checks the token again after a read.

A fence is about 50 bytes in each shard for each deleted name, and is never removed.
