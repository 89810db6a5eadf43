# Signed tokens

## The problem

Each stored token was in every delta of the map. At 10,000 tokens, a creation sent 3.2 MB on five nodes, and token 20,001 was refused. Only an admin could create one, and none was read-only.

## The format

| Option | Why it lost or won |
|---|---|
| JWT with `jsonwebtoken` | Its current version needs a second crypto backend beside `ring`, or a provider of our own. The claims, and so the user's name, are readable in any log that has the token. |
| Biscuit or macaroons, attenuated by the client | They need no call, but the lifetime would start on the client's clock, and the client does not know the current generation. |
| **PASETO v4.local with `pasetors`** | It has one algorithm, encrypts the claims, and binds the tenant and the signer as an implicit assertion. Only nodes verify tokens, so a symmetric key suffices. |

The prefix `tiermem.TENANT.ID.` stays, because clients compute shard keys from the tenant. The key derives from `ca.key` or `cluster.key`. A key from the signer's stored hash would be in every backup.

## Revocation

The generation of a token is the map version in which it was signed, and a revocation records its own map version for the hash of the namespace. A node with an outdated map therefore signs tokens that
are revoked at once, and never the reverse. A token also carries the hashes of the namespaces of its signed ancestors. Without them, a user could outlive a revocation by signing a token for one of the readable namespaces.

An entry is needed for the maximum lifetime of 7 days. Removing it by time alone would let a wrong clock revive a token, so the removal raises a least generation for the whole tenant. The same step bounds the list:
beyond 20,000 entries, the largest tenant loses its oldest entry and the tokens before it. Refusing the revocation would have let one tenant keep the others from revoking.

A revocation has no request ID. Any tenant could otherwise fill the request log of the operators, which every delta carries. The price is that a delayed attempt can end tokens that were signed after the call.

## Restore

| Option | Why it lost or won |
|---|---|
| Merge the revocations of the newest backup of the map, as for stored tokens | It loses those of the last seconds, needs a backup of the map after each revocation, and lets a clone with the same credentials sign tokens for its source. |
| **Bind each token to the identity of the cluster** | A restore or a copy ends all signed tokens. They are short-lived, and an application already signs a new one after a refusal. No backup has a revocation. |

## Measurements

One run of `python/benchmarks/watches.py tokens`, with five nodes of a development build without TLS: one Python process got 100,000 tokens at 26,000 a second, for 43 us of node CPU time and 534 bytes on loopback each.
With 1,000 and 2,000 entries, eight callers made 1,400 and 860 revocations a second, for 14 and 15 kB on loopback each.

## Cost on 300 nodes

Signing and verifying are local. They share the clock round of their node, which runs at most once a second while expiring tokens are in use. A revocation is one entry of the control group, and one delta and one
flush of the index on each node. From version 8, that delta has the one new entry, and no longer the table of stored tokens. The control replicas still encode the whole map for each entry, and the leader answers the
submitting node with it: about 0.5 MB with a full list. Each node submits at most 8 revocations at a time, and a failed one is retried only by its caller.
