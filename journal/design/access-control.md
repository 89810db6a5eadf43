# Access control

## The problem

Beyond loopback, anybody who reached a port could read and change everything, and one flag was all
that stood in the way. The keys of shards already had a tenant, but every request used `default`.
Three constraints shaped the design: a turn has 300 us of server CPU, the data path must not depend
on the control group, and a local cluster must need no set-up.

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

## Tokens

| Option | Verdict |
|---|---|
| Signed tokens, without state | Revocation needs a replicated list anyway. |
| A client certificate for each tenant | It does not work without TLS, needs revocation lists, and is awkward in most gRPC libraries. |
| A query to the control group, with a cache | The data path would fail with the control group. |
| Random secrets, whose hashes are in the cluster map | Chosen. Each node already stores and refreshes the map. |

A token is `tiermem.TENANT.ID.SECRET`. The client needs the tenant before its first call, to compute
the shard key. IDs are consecutive, which lets a node with an old map tell a revoked token
(`PermissionDenied`) from one that is newer than its map (`Unavailable`, so the client retries). The
price is that a token of another cluster with a high ID fails only at the timeout. A secret has 256
random bits, so a slow password hash would add nothing.

The best of 20 loops of 20,000 calls, in the development profile on a shared, heavily loaded machine:

| Step | When | Time |
|---|---|---|
| Both checks, without credentials and without a token | Each call | 30 ns |
| Parsing and hashing a token, and finding its record | Each call or stream | 314 ns |
| Checking for revocation | Each request or part of a stream | 44 ns |
| The same with a limit of requests | Each request | 113 ns |
| SHA-256 of a request ID | Each commit | 89 ns |

The CPU cost of TLS is still unknown. Three alternating runs of `tiermem-bench turn --rate 1000` on the
same machine took 2.2 to 4.4 ms of server CPU a turn without `--credentials`, and 1.6 to 4.5 ms with
it, so the noise hides the difference. A plain peer connection keeps the lock-free halves of its
socket; only a TLS stream is split with a lock.

Each map delta carries the whole table, so it is limited to 10,000 tenants and 20,000 tokens.

## Certificates

One node certificate for all machines would verify only under a fixed name, which stock gRPC and S3
clients cannot easily be told. A certificate for each node needs a step for each machine. Instead the
directory holds the key of the CA, and each process issues its own certificate at its start. Our
clients verify the fixed name `tiermem`, so they work through proxies; others verify the host. The
price: any server, the archive service included, holds the secret of the whole cluster.

s3s decodes `aws-chunked` bodies itself when it verifies a signature, and the archive service has its
own decoder for unsigned ones. So a second s3s service verifies only the head of a request, and the
path behind it is the same with and without credentials.

## The quota of bytes

| Option | Verdict |
|---|---|
| A row for each tenant in each shard | Exact within a shard, but a further read and write on five replicas for each commit of every tenant, and a split must recount it. The sum over shards would still lag. |
| A periodic scan alone | A tenant with many groups could write without limit for a whole scan. |
| A scan, plus the bytes of each commit | An agent overwrites its state in each turn, so the count would run far ahead and refuse valid commits. |
| A scan, plus the change in the size of each committed group | Chosen. It stores nothing, and costs nothing without a quota. |

The scan reads at most 50,000 rows a second, and never stops while a tenant has a quota. If tenants
with millions of groups on a node become common, the first option is the better one.

## Mistakes

- The first version checked tokens in each method. tonic decodes a message before it calls the
  method, so a caller without a token could make a node buffer 64 MiB, and a new method without a
  check would have been open. The check is now a layer, and requires the admin role by default.
- The stored request ID was the nonce XOR a hash of the group key. That separates accidents, but a
  tenant that guesses the nonce of another could compute a colliding one. It is now a SHA-256.
- After a split, a shard boundary is the key of some tenant's group, and `GetRouting` returned it to
  everybody. A tenant now gets boundaries that divide its own keys alike, and name nobody else.
- A new shard leader first added its scan to a sum that still had the count of the old leader, which
  would have refused valid commits after a failover.
- The `Host` check first refused a request without that header, which a test of the archive sends.
  Browsers always send one, so such a request passes.
